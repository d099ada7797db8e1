import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import viewsync.JChannel;
import viewsync.Message;
import viewsync.Receiver;
import viewsync.RefusedException;

/** What the library does with a receiver that fails, a flood, and a close. It takes three URLs. */
public final class Edges implements Receiver {
  private interface Action {
    void run() throws Exception;
  }

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final byte[] LARGEST = new byte[JChannel.MAX_MESSAGE_BYTES];

  private final JChannel channel;
  private volatile int count;
  private volatile Runnable onMessage = () -> {};
  private volatile boolean givesState = true;

  private Edges(String url) throws IOException {
    channel = new JChannel(url).setQuickReturn(true).setReceiver(this);
    channel.connect("g");
  }

  /** Needs {@code -ea}. */
  public static void main(String[] urls) throws Exception {
    Thread.currentThread().setUncaughtExceptionHandler(Edges::giveUp);
    var first = new Edges(urls[0]);
    var late = failure(() -> first.channel.awaitView(Duration.ofMillis(1)));
    assert late instanceof TimeoutException : late;
    var all = List.of(first, new Edges(urls[1]), new Edges(urls[2]));
    awaitWhole(all);
    first.channel.send(new byte[0]).get();
    assert all.stream().allMatch(it -> it.count == 1);
    first.channel.sendCommitted(LARGEST).get();
    first.channel.barrier(first.channel.getView()).get();
    var large = failure(() -> first.channel.send(new byte[LARGEST.length + 1]));
    assert large instanceof IllegalArgumentException : large;

    failingReceiverTakesAnotherState(all);
    floodFromReceiverIsRefused(all);

    final int before = first.count;
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    for (int n = 0; n < 200; n++) {
      sends.add(first.channel.send(LARGEST));
    }
    first.channel.close();
    sends.forEach(CompletableFuture::join);
    assert all.get(1).count == before + 200 : "close sends what came before it";
    assert failure(() -> first.channel.send(LARGEST).get()) instanceof RefusedException;

    all.get(1).givesState = false;
    assert failure(all.get(1).channel::close) instanceof IOException : "nothing was saved";
    all.get(2).channel.close();
  }

  private static void giveUp(Thread thread, Throwable failure) {
    failure.printStackTrace();
    System.exit(1); // An open JChannel keeps the JVM running.
  }

  private static void failingReceiverTakesAnotherState(List<Edges> all) throws Exception {
    var first = all.get(0);
    var second = all.get(1);
    final var old = first.channel.getView();
    final String name = second.channel.getAddress();
    second.onMessage =
        () -> {
          second.onMessage = () -> {};
          second.count = -1000;
          throw new OutOfMemoryError("on purpose");
        };
    while (name.equals(second.channel.getAddress())) {
      first.channel.send(new byte[1]).get();
    }
    awaitWhole(all);
    first.channel.send(new byte[1]).get();
    assert second.count == first.count : second.count;
    assert failure(() -> first.channel.barrier(old).get()) instanceof RefusedException;
    assert failure(() -> first.channel.send(LARGEST, old).get()).getMessage().equals("view-ended");
  }

  private static void floodFromReceiverIsRefused(List<Edges> all) throws Exception {
    var first = all.get(0);
    final int before = first.count;
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    var flooded = new CountDownLatch(1);
    first.onMessage =
        () -> {
          first.onMessage = () -> {};
          for (int n = 0; n < 100; n++) {
            sends.add(first.channel.send(LARGEST));
          }
          flooded.countDown();
        };
    all.get(1).channel.send(new byte[1]).get();
    flooded.await();
    long stable = sends.stream().filter(it -> failure(it::get) == null).count();
    assert failure(sends.get(99)::get).getMessage().equals("full");
    assert stable == 32 && first.count == before + 1 + stable : stable;
  }

  private static void awaitWhole(List<Edges> all) throws Exception {
    for (Edges member : all) {
      while (member.channel.awaitView(PATIENCE).getMembers().size() < all.size()) {
        Thread.sleep(10);
      }
    }
  }

  private static Throwable failure(Action action) {
    try {
      action.run();
      return null;
    } catch (ExecutionException wrapped) {
      return wrapped.getCause();
    } catch (Exception thrown) {
      return thrown;
    }
  }

  @Override
  public void receive(Message message) {
    count++;
    onMessage.run();
  }

  @Override
  public void getState(OutputStream output) throws IOException {
    if (!givesState) {
      throw new IOException("on purpose");
    }
    new DataOutputStream(output).writeInt(count);
  }

  @Override
  public void setState(InputStream input) throws IOException {
    count = new DataInputStream(input).readInt();
  }
}
