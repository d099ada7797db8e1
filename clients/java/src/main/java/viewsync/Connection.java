package viewsync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/** One connection to the sidecar. One thread may write while another reads. Nothing is retried. */
final class Connection {
  /** The sidecar answered with an error. The connection is still good. */
  static final class ErrorReply extends IOException {
    private static final long serialVersionUID = 1;

    ErrorReply(String text) {
      super(text);
    }
  }

  private static final int BUFFER_BYTES = 64 << 10;

  private final RedisInputStream input;
  private final RedisOutputStream output;

  Connection(InputStream input, OutputStream output) {
    this.input = new RedisInputStream(input, BUFFER_BYTES);
    this.output = new RedisOutputStream(output, BUFFER_BYTES);
  }

  /** Byte arrays go as they are, and all else as text. */
  static CommandArguments command(String name, Object... arguments) {
    var command = new CommandArguments(() -> name.getBytes(UTF_8));
    for (Object argument : arguments) {
      command.add(argument instanceof byte[] bytes ? bytes : argument.toString().getBytes(UTF_8));
    }
    return command;
  }

  Object call(String name, Object... arguments) throws IOException {
    write(command(name, arguments));
    flush();
    return read();
  }

  void write(CommandArguments command) throws IOException {
    try {
      Protocol.sendCommand(output, command);
    } catch (JedisConnectionException broken) {
      throw new IOException(broken.getMessage(), broken);
    }
  }

  void flush() throws IOException {
    output.flush();
  }

  Object read() throws IOException {
    try {
      Object reply;
      do {
        reply = Protocol.read(input);
      } while (isHeartbeat(reply));
      return reply;
    } catch (JedisDataException error) {
      throw new ErrorReply(error.getMessage());
    } catch (JedisConnectionException broken) {
      throw new IOException(broken.getMessage(), broken);
    }
  }

  /** Jedis gives a push as it does an array, but no reply is an array of one string. */
  private static boolean isHeartbeat(Object reply) {
    return reply instanceof List<?> items && items.size() == 1 && items.get(0) instanceof byte[];
  }
}
