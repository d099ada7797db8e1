package viewsync;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;

/** Cuts a stream into parts that the sidecar accepts. Only {@link #finish} gives a short one. */
final class Parts extends OutputStream {
  interface Sink {
    void accept(byte[] part) throws IOException;
  }

  private final Sink sink;
  private final byte[] buffer = new byte[JChannel.MAX_MESSAGE_BYTES];
  private int filled;
  private long count;

  private Parts(Sink sink) {
    this.sink = sink;
  }

  /** Returns how many parts there were. */
  static long cut(Receiver.Snapshot state, Sink sink) throws IOException {
    var parts = new Parts(sink);
    state.writeTo(parts);
    parts.finish();
    return parts.count;
  }

  /** What the state writes now, in memory. The JVM drops this copy before any thread runs out. */
  static Receiver.Snapshot record(Receiver.Snapshot state) throws IOException {
    var copy = new SoftReference<Queue<byte[]>>(new ArrayDeque<>());
    cut(state, part -> held(copy).add(part));
    return output -> {
      for (byte[] part = held(copy).poll(); part != null; part = held(copy).poll()) {
        output.write(part);
      }
    };
  }

  private static Queue<byte[]> held(SoftReference<Queue<byte[]>> copy) throws IOException {
    Queue<byte[]> parts = copy.get();
    if (parts == null) {
      throw new IOException("the heap has no room for a copy of the state: override captureState");
    }
    return parts;
  }

  @Override
  public void write(int value) throws IOException {
    if (filled == buffer.length) {
      finish();
    }
    buffer[filled++] = (byte) value;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    for (int done = 0; done < length; ) {
      if (filled == buffer.length) {
        finish();
      }
      int step = Math.min(length - done, buffer.length - filled);
      System.arraycopy(bytes, offset + done, buffer, filled, step);
      filled += step;
      done += step;
    }
  }

  private void finish() throws IOException {
    if (filled > 0) {
      count++; // Even if it fails, so that the sidecar refuses a state that went on without it.
      sink.accept(Arrays.copyOf(buffer, filled));
      filled = 0;
    }
  }
}
