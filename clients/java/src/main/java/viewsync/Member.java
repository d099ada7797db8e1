package viewsync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;

/** Hands the events of one JOIN to the receiver, and acknowledges each only after that. */
final class Member {
  /** How soon it notices that it should leave, or that a snapshot has failed. */
  private static final int POLL_MS = 100;

  private final String group;
  private final Receiver receiver;
  private final byte[] initialState;
  private final Standing standing;
  private final Session session;
  private final Connection joined;
  private final List<InputStream> arriving = new ArrayList<>();
  private final Map<Long, CompletableFuture<Void>> giving = new HashMap<>();
  // The snapshot that is the saved state, if this member is leaving.
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);
  // Why the sidecar says that it has not saved the state.
  private String unsaved;
  private boolean hasLeft;
  private boolean hasBeenInView;

  Member(
      String group,
      Receiver receiver,
      byte[] initialState,
      Standing standing,
      Session session,
      Connection joined) {
    this.group = group;
    this.receiver = receiver;
    this.initialState = initialState;
    this.standing = standing;
    this.session = session;
    this.joined = joined;
  }

  /** Returns once it has left, and has given its state if the sidecar asked for it. */
  void run(BooleanSupplier shouldLeave) throws IOException {
    for (boolean isLeaving = false; !hasLeft; ) {
      if (!isLeaving && shouldLeave.getAsBoolean()) {
        isLeaving = true;
        joined.call("LEAVE", group);
      }
      for (Object event : (List<?>) joined.call("NEXT", group, "TIMEOUT", POLL_MS)) {
        handle((List<?>) event);
      }
      collectSnapshots();
    }
    try {
      latest.join();
    } catch (CompletionException failure) {
      throw new IOException("its last snapshot failed", failure.getCause());
    }
    if (unsaved != null) {
      throw new IOException(unsaved);
    }
  }

  /** If not, the sidecar knows nothing of any state that the receiver had before. */
  boolean hasBeenInView() {
    return hasBeenInView;
  }

  private void handle(List<?> event) throws IOException {
    switch (text(event.get(0))) {
      case "message" -> receive(event, false);
      case "replay" -> receive(event, true);
      case "view" -> accept(event);
      case "minority" -> {
        standing.lose("it cannot reach a majority");
        receiver.minority();
      }
      case "primary" -> {
        receiver.primary();
        standing.serve();
      }
      case "excluded" -> {
        latest = CompletableFuture.completedFuture(null);
        standing.exit("it has lost its place in the group");
        receiver.excluded();
      }
      case "reset" -> {
        arriving.clear();
        receiver.setState(new ByteArrayInputStream(initialState));
      }
      case "snapshot-part" -> arriving.add(new ByteArrayInputStream((byte[]) event.get(1)));
      case "snapshot-end" -> {
        receiver.setState(new SequenceInputStream(Collections.enumeration(arriving)));
        arriving.clear();
      }
      case "snapshot-wanted" -> give((Long) event.get(1));
      case "unsaved" -> unsaved = text(event.get(1));
      case "left" -> hasLeft = true;
      default -> {
        // Requests, and the events of later sidecars.
      }
    }
  }

  private void receive(List<?> event, boolean isReplay) throws IOException {
    receiver.receive(new Message(text(event.get(1)), (byte[]) event.get(2), isReplay));
  }

  private void accept(List<?> event) {
    List<String> members = ((List<?>) event.get(4)).stream().map(Member::text).toList();
    boolean mayHaveLost = text(event.get(3)).equals("may-have-lost");
    boolean hasTotalOrder = text(event.get(5)).equals("total");
    var view = new View(text(event.get(1)), members, mayHaveLost, hasTotalOrder);
    hasBeenInView = true;
    standing.enter(view, text(event.get(2)));
    receiver.viewAccepted(view);
    standing.serve();
  }

  private void give(long id) {
    try {
      latest = session.give(id, receiver.captureState());
    } catch (Throwable failure) {
      // Even an Error leaves the state itself as it was.
      latest = CompletableFuture.failedFuture(failure);
    }
    giving.put(id, latest);
  }

  private void collectSnapshots() throws IOException {
    for (long id : List.copyOf(giving.keySet())) {
      Throwable failure =
          giving.get(id).isDone() ? giving.remove(id).handle((none, why) -> why).join() : null;
      if (failure != null && abort(id)) {
        JChannel.LOG.log(Level.ERROR, group + " cannot give its state", failure);
      }
    }
  }

  /** Returns whether the snapshot was still wanted. */
  private boolean abort(long id) throws IOException {
    try {
      joined.call("SNAPSHOT", group, id, "ABORT");
      return true;
    } catch (Connection.ErrorReply cancelled) {
      return false;
    }
  }

  private static String text(Object bytes) {
    return new String((byte[]) bytes, UTF_8);
  }
}
