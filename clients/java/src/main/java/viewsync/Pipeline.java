package viewsync;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import redis.clients.jedis.CommandArguments;

/** Commands from any thread on one connection, in order and many at once. Each gets one answer. */
final class Pipeline {
  private static final int MAX_UNANSWERED_BYTES = 8 << 20;
  private static final int BYTES_PER_CALL = 256;
  // A sidecar of 0.4.0 sends no heartbeats, and a proxy may close an idle connection.
  private static final long PING_EVERY_MS = 1000;

  private record Call(CommandArguments command, int bytes, CompletableFuture<Void> answer) {}

  private final Connection connection;
  private final Function<String, Exception> unknown;
  private final Queue<Call> unwritten = new ArrayDeque<>();
  private final Queue<Call> written = new ArrayDeque<>();
  private int unansweredBytes;
  private boolean isEnded;

  /** {@code unknown} makes the answer for a command that may have run. */
  Pipeline(Connection connection, Function<String, Exception> unknown) {
    this.connection = connection;
    this.unknown = unknown;
  }

  /** Waits for room, except on the library's own threads, which are the ones that make room. */
  synchronized CompletableFuture<Void> call(CommandArguments command, int payloadBytes) {
    var call = new Call(command, payloadBytes + BYTES_PER_CALL, new CompletableFuture<>());
    while (!isEnded && unansweredBytes >= MAX_UNANSWERED_BYTES) {
      if (Thread.currentThread() instanceof Worker) {
        return refused("full");
      }
      try {
        wait();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        return refused("interrupted");
      }
    }
    if (isEnded) {
      return refused("not-member");
    }
    unansweredBytes += call.bytes;
    unwritten.add(call);
    notifyAll();
    return call.answer;
  }

  synchronized boolean isIdle() {
    return unansweredBytes == 0;
  }

  static CompletableFuture<Void> refused(String reason) {
    return CompletableFuture.failedFuture(new RefusedException(reason));
  }

  /** Runs until the pipeline or the connection ends. */
  void writeCommands() throws IOException, InterruptedException {
    for (Call[] calls = takeUnwritten(); calls.length > 0; calls = takeUnwritten()) {
      for (Call call : calls) {
        connection.write(call.command);
      }
      connection.flush();
    }
  }

  private synchronized Call[] takeUnwritten() throws InterruptedException {
    while (unwritten.isEmpty() && !isEnded) {
      wait(PING_EVERY_MS);
      if (isIdle()) {
        call(Connection.command("PING"), 0);
      }
    }
    Call[] calls = unwritten.toArray(Call[]::new);
    written.addAll(unwritten);
    unwritten.clear();
    return calls;
  }

  /** Runs until the connection ends. */
  void readReplies() throws IOException {
    while (true) {
      try {
        connection.read();
        takeWritten("a reply to nothing").answer.complete(null);
      } catch (Connection.ErrorReply error) {
        takeWritten(error.getMessage()).answer.completeExceptionally(meaning(error.getMessage()));
      }
    }
  }

  private synchronized Call takeWritten(String reply) throws IOException {
    Call call = written.poll();
    if (call == null) {
      throw new IOException(reply);
    }
    if (unansweredBytes >= MAX_UNANSWERED_BYTES) {
      notifyAll();
    }
    unansweredBytes -= call.bytes;
    return call;
  }

  private Exception meaning(String error) {
    String[] words = error.split(" ", 2);
    return switch (words[0]) {
      case "REFUSED" -> new RefusedException(words[1]);
      case "FULL" -> new RefusedException("full");
      case "NOGROUP" -> new RefusedException("not-member");
      case "ERR", "NOAUTH" -> new RefusedException(error);
      default -> unknown.apply(error);
    };
  }

  /** Answers all that is left. */
  void end() {
    Call[] mayHaveRun;
    Call[] neverRan;
    synchronized (this) {
      isEnded = true;
      mayHaveRun = written.toArray(Call[]::new);
      neverRan = unwritten.toArray(Call[]::new);
      written.clear();
      unwritten.clear();
      notifyAll();
    }
    for (Call call : mayHaveRun) {
      call.answer.completeExceptionally(unknown.apply("the connection to the sidecar ended"));
    }
    for (Call call : neverRan) {
      call.answer.completeExceptionally(new RefusedException("not-member"));
    }
  }
}
