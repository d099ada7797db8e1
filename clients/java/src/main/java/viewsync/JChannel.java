package viewsync;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import redis.clients.jedis.CommandArguments;

/**
 * A member of one group, through the sidecar. It keeps joining until it is closed.
 *
 * <p>Any thread may send. The futures complete on the library's threads, so an action that is
 * chained to one must not wait.
 */
@SuppressWarnings("checkstyle:AbbreviationAsWordInName") // It is JGroups' name.
public final class JChannel implements Closeable {
  /** The largest payload. */
  public static final int MAX_MESSAGE_BYTES = 256 << 10;

  static final System.Logger LOG = System.getLogger("viewsync");

  private static final long REJOIN_AFTER_MS = 100;
  private static final Duration LEAVE_WITHIN = Duration.ofSeconds(30);

  private record Pipelines(Pipeline sends, Pipeline barriers) {}

  private final Sidecar sidecar;
  private final Standing standing = new Standing();
  private final CountDownLatch closing = new CountDownLatch(1);
  private Receiver receiver;
  private SSLSocketFactory tls;
  private boolean quickReturn;
  private Worker events;
  private volatile String group;
  private volatile Session session;
  // Null unless it has joined.
  private volatile Pipelines pipelines;
  // Why the sidecar lacks the state that this member had in its last view.
  private volatile Throwable unsaved;

  /**
   * Connects to nothing yet.
   *
   * @param url {@code redis://:TOKEN@HOST:PORT}, {@code rediss://} for TLS, or {@code unix:///PATH}
   */
  public JChannel(String url) {
    sidecar = new Sidecar(url);
  }

  /** Sets who gets the group's events. */
  public synchronized JChannel setReceiver(Receiver receiver) {
    checkNew();
    this.receiver = receiver;
    return this;
  }

  /** Sets whom a {@code rediss://} URL trusts, in place of the JVM's authorities. */
  public synchronized JChannel setSslContext(SSLContext context) {
    checkNew();
    if (!sidecar.usesTls()) {
      throw new IllegalArgumentException("TLS needs a rediss:// URL");
    }
    tls = context.getSocketFactory();
    return this;
  }

  /**
   * Lets a member that was briefly evicted replay what it missed, with no state transfer. It is off
   * because it is wrong for a state that also depends on views. Turn it on at every member if the
   * state is large, and depends only on the messages. See journal/2027-01-10-a-java-library.md.
   */
  public synchronized JChannel setQuickReturn(boolean quickReturn) {
    checkNew();
    this.quickReturn = quickReturn;
    return this;
  }

  /**
   * Starts joining, and returns at once. What the receiver's {@code getState} writes now is the
   * initial state, which must be the same at every member.
   *
   * @throws IOException if {@code getState} does
   */
  public synchronized JChannel connect(String group) throws IOException {
    checkNew();
    var initialState = new ByteArrayOutputStream();
    Objects.requireNonNull(receiver, "call setReceiver first").getState(initialState);
    this.group = Objects.requireNonNull(group);
    events = new Worker(group, "events", () -> keepJoining(initialState.toByteArray()));
    events.start();
    return this;
  }

  /**
   * Waits until this member is in a view and has a majority.
   *
   * @throws TimeoutException which says what is wrong, such as a token that the sidecar refused
   */
  public View awaitView(Duration timeout) throws InterruptedException, TimeoutException {
    return standing.await(timeout);
  }

  /** The view that the receiver was last given, or null if this member is in none. */
  public View getView() {
    return standing.view();
  }

  /** This member's name in that view, or null. It changes with each join. */
  public String getAddress() {
    return standing.address();
  }

  /**
   * Sends a message to every member, this one included. It waits only while 8 MiB of earlier sends
   * have no outcome, and on the library's own threads is refused instead.
   *
   * @return completes once the message is stable: every member that survives into the next view has
   *     applied it. Otherwise it fails with {@link RefusedException} or {@link InDoubtException}
   */
  public CompletableFuture<Void> send(byte[] payload) {
    return broadcast(payload);
  }

  /** Like {@link #send(byte[])}, but the message is delivered in that view or not at all. */
  public CompletableFuture<Void> send(byte[] payload, View view) {
    return broadcast(payload, "VIEW", view.id());
  }

  /**
   * Like {@link #send(byte[])}, but completes once a majority holds the message, which perhaps
   * nobody has applied yet. Outcomes come in the order of the sends.
   */
  public CompletableFuture<Void> sendCommitted(byte[] payload) {
    return broadcast(payload, "COMMITTED");
  }

  /**
   * Asks a majority whether the view is still the newest.
   *
   * @return completes if it was at some moment after this call, or fails with {@link
   *     RefusedException}
   */
  public CompletableFuture<Void> barrier(View view) {
    Pipelines open = pipelines;
    return open == null
        ? Pipeline.refused("not-member")
        : open.barriers.call(Connection.command("BARRIER", group, view.id()), 0);
  }

  private CompletableFuture<Void> broadcast(byte[] payload, String... options) {
    if (payload.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a message can be " + MAX_MESSAGE_BYTES + " bytes, and this is " + payload.length);
    }
    Pipelines open = pipelines;
    if (open == null || isClosing()) {
      return Pipeline.refused("not-member");
    }
    CommandArguments command = Connection.command("SEND", group, payload.clone());
    return open.sends.call(command.addObjects((Object[]) options), payload.length);
  }

  /** Like {@link #close(Duration)}, with 30 seconds. */
  @Override
  public void close() throws IOException {
    close(LEAVE_WITHIN);
  }

  /**
   * Waits for the outcomes of earlier sends, and leaves the group for good. A sidecar with a data
   * directory saves the state. On one of the library's own threads, this only starts all that.
   *
   * @throws IOException if the sidecar was not given the state, so keep the other members running
   */
  public void close(Duration timeout) throws IOException {
    synchronized (this) {
      closing.countDown();
    }
    if (events == null || Thread.currentThread() instanceof Worker) {
      return;
    }
    try {
      if (pipelines == null) {
        endSession(); // It may be waiting for a sidecar that does not answer.
      }
      TimeUnit.NANOSECONDS.timedJoin(events, TimeUnit.NANOSECONDS.convert(timeout));
      if (events.isAlive()) {
        throw new IOException(group + " did not finish leaving in " + timeout.toMillis() + " ms");
      } else if (unsaved != null) {
        throw new IOException(group + " could not give its state to the sidecar", unsaved);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(group + " did not finish leaving");
    } finally {
      endSession();
    }
  }

  private void endSession() {
    Session last = session;
    if (last != null) {
      last.end();
    }
  }

  private boolean isClosing() {
    return closing.getCount() == 0;
  }

  private void checkNew() {
    if (events != null || isClosing()) {
      throw new IllegalStateException("this JChannel has already been connected or closed");
    }
  }

  private void keepJoining(byte[] initialState) {
    String logged = "";
    for (session = new Session(sidecar, tls, group);
        !isClosing();
        session = new Session(sidecar, tls, group)) {
      Throwable failure = null;
      try {
        takePart(initialState);
      } catch (Throwable thrown) {
        failure = thrown;
      }
      pipelines = null;
      session.end();
      String problem = failure == null ? "it has left the group" : failure.toString();
      if (standing.exit(problem)) {
        logged = "";
        tellOfExclusion();
      }
      if (!problem.equals(logged) && !isClosing()) {
        LOG.log(Level.WARNING, group + " joins again: " + problem, failure);
        logged = problem;
      }
      try {
        closing.await(REJOIN_AFTER_MS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException interrupted) {
        LOG.log(Level.DEBUG, "only close ends a JChannel", interrupted);
      }
    }
    standing.exit("it is closed");
  }

  private void takePart(byte[] initialState) throws IOException {
    final Connection joined = session.connect();
    final Pipeline sends = session.openPipeline("sends", InDoubtException::new);
    // A send that waits for room holds up all that follows it on its connection.
    final Pipeline barriers = session.openPipeline("barriers", RefusedException::new);
    session.prepareForSnapshots();
    if (quickReturn) {
      joined.call("JOIN", group, "WITHORDER", "QUICKRETURN");
    } else {
      joined.call("JOIN", group, "WITHORDER");
    }
    pipelines = new Pipelines(sends, barriers);
    standing.lose("it is in no view yet: see `viewsync status`");
    try {
      var member = new Member(group, receiver, initialState, standing, session, joined);
      member.run(() -> isClosing() && sends.isIdle());
      if (member.hasBeenInView()) {
        unsaved = null;
      }
    } catch (Throwable failure) {
      unsaved = failure;
      throw failure;
    }
  }

  private void tellOfExclusion() {
    try {
      receiver.excluded();
    } catch (Throwable failure) {
      LOG.log(Level.ERROR, group + "'s receiver failed", failure);
    }
  }
}
