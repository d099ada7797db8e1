import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.json.JSONObject;
import viewsync.JChannel;
import viewsync.Message;
import viewsync.Receiver;
import viewsync.RefusedException;
import viewsync.View;

/**
 * A member that sends all the time, and writes what it sees as the outside check's clients do:
 * {@code Recorder URL RECORD}. It stops sending once it has input. recorder.rs is its twin.
 */
public final class Recorder implements Receiver {
  private static final String BALLAST = " ".repeat(600_000);

  private final JChannel channel;
  private final OutputStream record;
  private final Random random = new Random();
  private final AtomicInteger unanswered = new AtomicInteger();
  // For each server, how many of its messages the state has, and the sum of their checksums.
  private final Map<String, long[]> tally = new TreeMap<>();
  private String me;
  private long seq;
  private View view;
  private View viewBefore;

  private Recorder(JChannel channel, OutputStream record) {
    this.channel = channel;
    this.record = record;
  }

  /** Runs until it is killed. */
  public static void main(String[] args) throws IOException, InterruptedException {
    var channel = new JChannel(args[0]);
    var recorder = new Recorder(channel, new FileOutputStream(args[1], true));
    channel.setReceiver(recorder).connect("g");
    while (System.in.available() == 0) {
      recorder.send();
      Thread.sleep(10);
    }
    while (true) {
      recorder.write("end", Map.of());
      Thread.sleep(100);
    }
  }

  private synchronized void send() {
    if (me == null) {
      return;
    }
    byte[] payload = new byte[random.nextInt(200) == 0 ? JChannel.MAX_MESSAGE_BYTES : 64];
    random.nextBytes(payload);
    ByteBuffer.wrap(payload).putLong(++seq);
    final var which = Map.<String, Object>of("me", me, "seq", seq);
    View some = random.nextInt(20) == 0 ? viewBefore : view;
    boolean isTied = random.nextInt(4) == 0;
    Object tied = isTied ? number(some) : JSONObject.NULL;
    write("send", Map.of("sum", checksum(payload), "tied", tied, "commit", false));
    unanswered.incrementAndGet();
    (isTied ? channel.send(payload, some) : channel.send(payload))
        .whenComplete((none, failure) -> answer(which, failure));
    if (random.nextInt(4) == 0) {
      var asked =
          Map.<String, Object>of("began", now(), "epoch", epoch(some), "view", number(some));
      channel
          .barrier(some)
          .whenComplete((none, failure) -> write("barrier", asked, "passed", failure == null));
    }
  }

  private void answer(Map<String, Object> which, Throwable failure) {
    String outcome = failure instanceof RefusedException ? "refused" : "in_doubt";
    if (failure == null) {
      write("stable", which, "detail", "");
    } else {
      write(outcome, which, "detail", failure.getMessage());
    }
    unanswered.decrementAndGet();
  }

  @Override
  public void receive(Message message) {
    if (random.nextInt(300) == 0) {
      LockSupport.parkNanos(30_000_000); // A send that is stable too soon shows in this gap.
    }
    long sum = checksum(message.getArray());
    long[] entry = tally.computeIfAbsent(message.getSrc().split("/")[0], server -> new long[2]);
    entry[0]++;
    entry[1] += sum;
    long number = ByteBuffer.wrap(message.getArray()).getLong();
    String kind = message.isReplay() ? "replay" : "deliver";
    write(kind, Map.of("from", message.getSrc(), "seq", number, "sum", sum));
  }

  @Override
  public synchronized void viewAccepted(View next) {
    viewBefore = me == null ? next : view;
    seq = me == null ? 0 : seq;
    me = channel.getAddress();
    view = next;
    var line = new TreeMap<String, Object>(Map.of("me", me, "members", view.getMembers()));
    line.putAll(Map.of("epoch", epoch(view), "view", number(view), "tally", tally));
    write("view", line, "origin", view.mayHaveLost() ? "may-have-lost" : "whole");
  }

  @Override
  public void minority() {
    write("minority", Map.of());
  }

  @Override
  public void primary() {
    write("primary", Map.of());
  }

  @Override
  public void excluded() {
    synchronized (this) {
      me = null;
      write("excluded", Map.of());
    }
    while (unanswered.get() > 0) { // Or a late send could go out in the next member's name.
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void getState(OutputStream output) throws IOException {
    output.write((BALLAST + new JSONObject(tally)).getBytes(UTF_8));
  }

  @Override
  public void setState(InputStream input) throws IOException {
    String text = new String(input.readAllBytes(), UTF_8);
    write("snapshot", Map.of("whole", text.indexOf('{') == BALLAST.length()));
    var state = new JSONObject(text);
    tally.clear();
    for (String server : state.keySet()) {
      var entry = state.getJSONArray(server);
      tally.put(server, new long[] {entry.getLong(0), entry.getLong(1)});
    }
  }

  private static long checksum(byte[] payload) {
    int sum = 0;
    for (byte next : payload) {
      sum = sum * 31 + Byte.toUnsignedInt(next);
    }
    return Integer.toUnsignedLong(sum);
  }

  private static String epoch(View view) {
    return view.id().split("#")[0];
  }

  private static long number(View view) {
    return Long.parseLong(view.id().split("#")[1]);
  }

  private static long now() {
    return System.nanoTime() / 1000;
  }

  private void write(String event, Map<String, Object> fields, String name, Object value) {
    var all = new TreeMap<>(fields);
    all.put(name, value);
    write(event, all);
  }

  private void write(String event, Map<String, Object> fields) {
    var line = new JSONObject(fields).put("ev", event);
    synchronized (record) {
      try {
        record.write((line.put("t", now()) + "\n").getBytes(UTF_8));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
