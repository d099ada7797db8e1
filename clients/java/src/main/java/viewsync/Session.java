package viewsync;

import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import javax.net.ssl.SSLSocketFactory;

/** The connections and threads of one JOIN. If any fails, all end, so none outlives its member. */
final class Session {
  private interface Job {
    void run() throws IOException, InterruptedException;
  }

  private final Sidecar sidecar;
  private final SSLSocketFactory tls;
  private final String group;
  private final List<Closeable> parts = new ArrayList<>();
  // For snapshots. One is opened at the start, since the token may change later.
  private final Queue<Connection> spare = new ConcurrentLinkedQueue<>();
  private boolean isEnded;

  Session(Sidecar sidecar, SSLSocketFactory tls, String group) {
    this.sidecar = sidecar;
    this.tls = tls;
    this.group = group;
  }

  Connection connect() throws IOException {
    Connection connection = sidecar.connect(tls, this::own);
    try {
      // Or the sidecar, or a proxy, would close it in a stall, and the member would lose its state.
      connection.call("CLIENT", "NO-EVICT", "ON");
      connection.call("HELLO", 3);
      connection.call("CLIENT", "HEARTBEAT", "ON");
    } catch (Connection.ErrorReply older) {
      JChannel.LOG.log(Level.DEBUG, "the sidecar is of release 0.4.0 or earlier", older);
    }
    return connection;
  }

  Pipeline openPipeline(String name, Function<String, Exception> unknown) throws IOException {
    var pipeline = new Pipeline(connect(), unknown);
    own(pipeline::end);
    start(name, pipeline::writeCommands);
    start(name + " replies", pipeline::readReplies);
    return pipeline;
  }

  void prepareForSnapshots() throws IOException {
    putAside(connect());
  }

  /** Nobody reads it there, so heartbeats would fill it, and the sidecar would close it. */
  private void putAside(Connection connection) {
    try {
      setHeartbeats(connection, "OFF");
      spare.add(connection);
    } catch (IOException broken) {
      JChannel.LOG.log(Level.DEBUG, "a connection for snapshots has ended", broken);
    }
  }

  private static void setHeartbeats(Connection connection, String state) throws IOException {
    try {
      connection.call("CLIENT", "HEARTBEAT", state);
    } catch (Connection.ErrorReply older) {
      JChannel.LOG.log(Level.DEBUG, "the sidecar is of release 0.4.0 or earlier", older);
    }
  }

  /** Gives a snapshot on a thread and a connection of its own, since it waits for its reader. */
  CompletableFuture<Void> give(long id, Receiver.Snapshot state) {
    var given = new CompletableFuture<Void>();
    Runnable work =
        () -> {
          try {
            write(id, state);
            given.complete(null);
          } catch (Throwable failure) {
            given.completeExceptionally(failure);
          }
        };
    new Worker(group, "snapshot", work).start();
    return given;
  }

  private void write(long id, Receiver.Snapshot state) throws IOException {
    Connection connection = takeSpare();
    try {
      long count = Parts.cut(state, part -> connection.call("SNAPSHOT", group, id, "PART", part));
      connection.call("SNAPSHOT", group, id, "END", count);
    } finally {
      putAside(connection);
    }
  }

  /** One that has been idle may have been closed, and a last snapshot is asked for only once. */
  private Connection takeSpare() throws IOException {
    for (Connection idle = spare.poll(); idle != null; idle = spare.poll()) {
      try {
        setHeartbeats(idle, "ON");
        return idle;
      } catch (IOException broken) {
        JChannel.LOG.log(Level.DEBUG, "a connection for snapshots has ended", broken);
      }
    }
    return connect();
  }

  private void start(String name, Job job) {
    Runnable work =
        () -> {
          try {
            job.run();
          } catch (IOException | InterruptedException broken) {
            JChannel.LOG.log(Level.DEBUG, "a connection to the sidecar has ended", broken);
          } finally {
            end();
          }
        };
    new Worker(group, name, work).start();
  }

  private synchronized void own(Closeable part) throws IOException {
    if (isEnded) {
      part.close();
      throw new IOException("the connection to the sidecar ended");
    }
    parts.add(part);
  }

  /** Any thread may call this, any number of times. */
  void end() {
    List<Closeable> open;
    synchronized (this) {
      isEnded = true;
      open = List.copyOf(parts);
    }
    for (Closeable part : open) {
      try {
        part.close();
      } catch (IOException failure) {
        JChannel.LOG.log(Level.DEBUG, "cannot close a socket", failure);
      }
    }
  }
}
