import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import viewsync.JChannel;
import viewsync.Message;
import viewsync.Receiver;

/** Three members, of which one sends. Each argument is BYTESxCALLERS. sends.go is its twin. */
public final class Sends implements Receiver {
  private static final long RUN_NANOS = 3_000_000_000L;

  /** Prints a line for each. */
  public static void main(String[] cases) throws Exception {
    List<JChannel> members = new ArrayList<>();
    for (int port = 7000; port < 7003; port++) {
      var channel = new JChannel("redis://127.0.0.1:" + port);
      members.add(channel.setReceiver(new Sends()).connect("g"));
    }
    for (JChannel member : members) {
      while (member.awaitView(Duration.ofSeconds(30)).getMembers().size() < 3) {
        Thread.sleep(10);
      }
    }
    var threads = Executors.newCachedThreadPool();
    for (String name : cases) {
      byte[] payload = new byte[Integer.parseInt(name.split("x")[0])];
      List<Long> times = Collections.synchronizedList(new ArrayList<>());
      long began = System.nanoTime();
      Callable<Void> caller =
          () -> {
            for (long at = System.nanoTime(); at - began < RUN_NANOS; at = System.nanoTime()) {
              members.get(0).send(payload).get();
              times.add(System.nanoTime() - at);
            }
            return null;
          };
      int callers = Integer.parseInt(name.split("x")[1]);
      for (var done : threads.invokeAll(Collections.nCopies(callers, caller))) {
        done.get();
      }
      double rate = times.size() * 1e9 / (System.nanoTime() - began);
      Collections.sort(times);
      double median = times.get(times.size() / 2) / 1e6;
      System.out.printf("java %s: %.0f a second, median %.2f ms%n", name, rate, median);
    }
    System.exit(0);
  }

  @Override
  public void receive(Message message) {}

  @Override
  public void getState(OutputStream output) {}

  @Override
  public void setState(InputStream input) {}
}
