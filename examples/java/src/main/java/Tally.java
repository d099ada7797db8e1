import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.ConnectionPool;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.SafeEncoder;

/**
 * A replicated service in Java: named counters, with a copy at every member of a group.
 *
 * <p>It takes the same arguments, serves the same HTTP and sends the same messages as tally.py,
 * which describes them.
 */
public final class Tally {
  private static final String GROUP = "demo";

  private record Answer(int status, String text) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ConnectionPool pool;
  // Counts can wait for a snapshot, so they must not be able to take its connection.
  private final ConnectionPool snapshotPool;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private boolean inPrimary;

  private Tally(int port) {
    // No timeout: NEXT waits until there is something to say.
    var config = DefaultJedisClientConfig.builder().socketTimeoutMillis(0).build();
    var address = new HostAndPort("127.0.0.1", port);
    pool = new ConnectionPool(address, config);
    pool.setMaxTotal(64);
    snapshotPool = new ConnectionPool(address, config);
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    var tally = new Tally(Integer.parseInt(args[0]));
    var http = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1])), 0);
    http.createContext("/", tally::serve);
    http.setExecutor(tally.threads);
    http.start();
    try {
      tally.run();
    } finally {
      http.stop(0);
      tally.threads.shutdownNow();
    }
  }

  /** Takes part in the group until it has left. Each NEXT acknowledges the events before it. */
  private void run() throws InterruptedException {
    try (Connection member = pool.getResource()) {
      call(member, "JOIN");
      while (true) {
        for (Object event : (List<?>) call(member, "NEXT")) {
          if (event.equals(List.of("left"))) {
            return;
          } else if (((List<?>) event).get(0).equals("left")) {
            joinAgain(member);
          }
          apply((List<?>) event);
        }
      }
    }
  }

  /** This server has been taken off the roster, and may be put back. */
  private static void joinAgain(Connection member) throws InterruptedException {
    while (true) {
      try {
        call(member, "JOIN");
        return;
      } catch (JedisDataException error) {
        Thread.sleep(1000);
      }
    }
  }

  private synchronized void apply(List<?> event) {
    switch ((String) event.get(0)) {
      case "message", "replay" -> {
        // Anybody can send anything.
        if (event.get(2) instanceof String name && name.matches("[A-Za-z0-9]+")) {
          counts.merge(name, 1L, Long::sum);
        }
      }
      case "view" -> {
        System.out.println("view " + event.get(1) + " " + event.get(4));
        inPrimary = true;
      }
      case "primary" -> inPrimary = true;
      case "minority", "excluded" -> inPrimary = false;
      case "reset" -> counts.clear();
      case "snapshot-part" -> {
        String[] fields = ((String) event.get(1)).split(" ");
        counts.put(fields[0], Long.parseLong(fields[1]));
      }
      case "snapshot-wanted" -> {
        // Copy now, and give it from another thread, so that this member does not fall behind.
        List<String> parts = lines();
        threads.execute(() -> give(event.get(1), parts));
      }
      default -> {}
    }
  }

  private List<String> lines() {
    return counts.entrySet().stream().map(it -> it.getKey() + " " + it.getValue()).toList();
  }

  private void give(Object snapshot, List<String> parts) {
    try (Connection connection = snapshotPool.getResource()) {
      parts.forEach(part -> call(connection, "SNAPSHOT", snapshot, "PART", part));
      call(connection, "SNAPSHOT", snapshot, "END", parts.size());
    } catch (JedisDataException error) {
      // The joiner has gone, or will ask again.
      System.out.println("snapshot: " + error.getMessage());
    }
  }

  private Answer count(String name) {
    if (!name.matches("\\p{Alnum}+")) {
      return new Answer(400, "use letters and digits");
    }
    try (Connection connection = pool.getResource()) {
      return new Answer(200, (String) call(connection, "SEND", name));
    } catch (JedisDataException error) {
      // REFUSED may be retried. INDOUBT may have counted.
      return new Answer(503, error.getMessage());
    }
  }

  private synchronized Answer show() {
    return inPrimary
        ? new Answer(200, String.join("\n", lines()))
        : new Answer(503, "not in the primary");
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String name = exchange.getRequestURI().getPath().substring(1);
      Answer answer = exchange.getRequestMethod().equals("POST") ? count(name) : show();
      byte[] body = (answer.text() + "\n").getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Runs one of the sidecar's commands on the group, and decodes the strings in its reply. */
  private static Object call(Connection connection, String command, Object... args) {
    var words = new CommandArguments(() -> command.getBytes(UTF_8)).add(GROUP).addObjects(args);
    return SafeEncoder.encodeObject(connection.executeCommand(words));
  }
}
