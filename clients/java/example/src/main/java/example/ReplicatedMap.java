package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import viewsync.JChannel;
import viewsync.Message;
import viewsync.Receiver;
import viewsync.View;

/**
 * A linearizable map with a copy at every member. Each call is a message, and total order makes
 * every member apply them alike, so the first {@code putIfAbsent} of a key wins everywhere.
 */
public final class ReplicatedMap implements Receiver {
  // A call with four empty fields, which no caller sends.
  private static final byte[] HALT = new byte[8];

  private final JChannel channel;
  private final Map<String, String> entries = new HashMap<>(); // Only the receiver's calls use it.
  private final Map<String, CompletableFuture<String>> results = new ConcurrentHashMap<>();
  // It is part of the state, since the views of a later epoch no longer tell of the loss.
  private volatile boolean mayHaveLost;
  private volatile boolean lacksOrder;

  /** Make it the channel's receiver, and then connect. */
  public ReplicatedMap(JChannel channel) {
    this.channel = channel;
  }

  /** Takes a URL and a group, then lines like {@code putIfAbsent A1 ann} or {@code get A1}. */
  public static void main(String[] args) throws IOException, InterruptedException {
    try (var channel = new JChannel(args[0])) {
      var map = new ReplicatedMap(channel);
      channel.setReceiver(map).connect(args[1]);
      var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] words = line.split(" ", 3);
        try {
          System.out.println(map.call(words[0], word(words, 1), word(words, 2)));
        } catch (ExecutionException failure) {
          System.out.println(failure.getCause()); // It was refused, or is in doubt.
        } catch (IOException | IllegalArgumentException | IllegalStateException failure) {
          System.out.println(failure);
        }
      }
    }
  }

  private static String word(String[] words, int index) {
    return index < words.length ? words[index] : "";
  }

  /** Runs get, put, putIfAbsent or remove at every member, and returns the key's earlier value. */
  public String call(String verb, String key, String value)
      throws IOException, ExecutionException, InterruptedException {
    if (!verb.matches("get|put|putIfAbsent|remove")) {
      throw new IllegalArgumentException("use get, put, putIfAbsent or remove");
    }
    checkNotHalted();
    String id = UUID.randomUUID().toString();
    var result = new CompletableFuture<String>();
    results.put(id, result);
    try {
      // Having applied it here is not enough: the result is safe to tell only once it is stable.
      channel.send(encode(id, verb, key, value)).get();
      checkNotHalted();
      return result.get();
    } finally {
      results.remove(id);
    }
  }

  private void checkNotHalted() {
    if (lacksOrder) {
      throw new IllegalStateException("the group needs order = \"total\"");
    } else if (mayHaveLost) {
      // A real service would put them back, and go on.
      throw new IllegalStateException("the group may have lost entries");
    }
  }

  private static byte[] encode(String... fields) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    for (String field : fields) {
      output.writeUTF(field);
    }
    return bytes.toByteArray();
  }

  @Override
  public void receive(Message message) {
    if (Arrays.equals(message.getArray(), HALT)) {
      mayHaveLost = true;
      return;
    }
    var input = new DataInputStream(new ByteArrayInputStream(message.getArray()));
    try {
      var result = results.get(input.readUTF());
      String earlier = apply(input.readUTF(), input.readUTF(), input.readUTF());
      if (result != null) {
        result.complete(earlier);
      }
    } catch (IOException stray) {
      // To throw would make every member leave.
      System.err.println("ignored a message that is not a call");
    }
  }

  private String apply(String verb, String key, String value) {
    return switch (verb) {
      case "put" -> entries.put(key, value);
      case "putIfAbsent" -> entries.putIfAbsent(key, value);
      case "remove" -> entries.remove(key);
      default -> entries.get(key);
    };
  }

  @Override
  public void viewAccepted(View view) {
    System.err.println("members " + view.getMembers());
    lacksOrder |= !view.hasTotalOrder();
    if (view.mayHaveLost()) {
      mayHaveLost = true;
      channel.send(HALT); // A durable group's log has the messages, but not the views.
    }
  }

  @Override
  public void getState(OutputStream output) throws IOException {
    write(entries, mayHaveLost, output);
  }

  @Override
  public Snapshot captureState() {
    var copy = new HashMap<>(entries);
    boolean isHalted = mayHaveLost;
    return output -> write(copy, isHalted, output);
  }

  private static void write(Map<String, String> entries, boolean isHalted, OutputStream stream)
      throws IOException {
    var output = new DataOutputStream(stream);
    output.writeInt(entries.size());
    for (var entry : entries.entrySet()) {
      output.writeUTF(entry.getKey());
      output.writeUTF(entry.getValue());
    }
    output.writeBoolean(isHalted);
  }

  @Override
  public void setState(InputStream stream) throws IOException {
    var input = new DataInputStream(stream);
    entries.clear();
    for (int left = input.readInt(); left > 0; left--) {
      entries.put(input.readUTF(), input.readUTF());
    }
    mayHaveLost = input.read() == 1;
  }
}
