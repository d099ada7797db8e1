package viewsync;

/** A send that may be delivered once, or never. Sending it again makes a second message. */
public final class InDoubtException extends Exception {
  private static final long serialVersionUID = 1;

  InDoubtException(String reason) {
    super(reason, null, false, false); // A stack would show only the thread that read the reply.
  }
}
