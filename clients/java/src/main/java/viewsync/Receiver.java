package viewsync;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The application's side of a membership. One thread makes all these calls, in the group's order.
 *
 * <p>A message is delivered when {@link #receive} has returned. So no call may wait for a send, and
 * one that takes longer than {@code evict_after_ms} gets this member evicted.
 *
 * <p>If {@link #getState} or {@link #captureState} throws anything, that snapshot is abandoned. If
 * any other call does, the state may be wrong, so the member leaves without saving it and joins
 * again.
 */
public interface Receiver {
  /** Applies a message: this member's own too, and those that its state lacks when it joins. */
  void receive(Message message) throws IOException;

  /** Writes the whole state, for a joiner or the disk. Your next version may read it. */
  void getState(OutputStream output) throws IOException;

  /** Replaces the whole state with one that {@link #getState} wrote, here or elsewhere. */
  void setState(InputStream input) throws IOException;

  /**
   * Captures the state, to be written on another thread while messages go on. By default it keeps
   * what {@link #getState} writes. Override it if a copy is much quicker to make than that.
   */
  default Snapshot captureState() throws IOException {
    return Parts.record(this::getState);
  }

  /** A view begins. All its members have the same state now. It also ends a minority. */
  default void viewAccepted(View view) {}

  /** This member cannot reach a majority, so sends are refused. */
  default void minority() {}

  /** The majority is back in reach, and the same view goes on. */
  default void primary() {}

  /** This member has lost its place or its sidecar. Keep the state: the group may need it. */
  default void excluded() {}

  /** A state that no longer changes. */
  @FunctionalInterface
  interface Snapshot {
    /** Writes it as {@link Receiver#getState} would have. It is called once. */
    void writeTo(OutputStream output) throws IOException;
  }
}
