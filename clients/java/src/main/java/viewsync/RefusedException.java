package viewsync;

/** A send that the group will never deliver, or a barrier that did not pass. Retrying is safe. */
public final class RefusedException extends Exception {
  private static final long serialVersionUID = 1;

  RefusedException(String reason) {
    super(reason, null, false, false); // A stack would show only the thread that read the reply.
  }
}
