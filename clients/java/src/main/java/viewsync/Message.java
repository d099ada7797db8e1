package viewsync;

/** A message to apply. */
public final class Message {
  private final String source;
  private final byte[] payload;
  private final boolean isReplay;

  Message(String source, byte[] payload, boolean isReplay) {
    this.source = source;
    this.payload = payload;
    this.isReplay = isReplay;
  }

  /** The member that sent it. */
  public String getSrc() {
    return source;
  }

  /** Exactly the bytes that were sent. They are the receiver's to keep. */
  public byte[] getArray() {
    return payload;
  }

  /** Whether it comes outside any view, to bring this member's state up to date. */
  public boolean isReplay() {
    return isReplay;
  }
}
