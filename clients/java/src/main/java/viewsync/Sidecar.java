package viewsync;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;

/** Where the sidecar is, and how to connect to it. */
final class Sidecar {
  /** Takes each socket before anything waits on it, so that closing it ends the wait. */
  interface Owner {
    void own(Closeable socket) throws IOException;
  }

  private static final String FORMS =
      "the URL must be redis://[:TOKEN@]HOST:PORT, the same with rediss, or unix://[:TOKEN@]/PATH";
  // URI itself finds no host in a name with an underscore, and no token without a host.
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:[^:]*:(?<token>.*)@)?(?:(?<host>[^@]+):(?<port>\\d{1,5}))?");
  private static final int CONNECT_TIMEOUT_MS = 5000;
  // A machine that has rebooted resets a waiting connection only when it is probed.
  private static final int PROBE_EVERY_S = 1;
  private static final int PROBES = 30;

  private final String scheme;
  private final String token;
  private final String path;
  private final InetSocketAddress address;

  /** Its errors never quote the URL, which may hold a token. */
  Sidecar(String url) {
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException error) {
      throw new IllegalArgumentException(FORMS + ": " + error.getReason());
    }
    var parts = AUTHORITY.matcher(uri.getAuthority() == null ? "" : uri.getAuthority());
    scheme = String.valueOf(uri.getScheme());
    path = uri.getPath();
    if (!parts.matches() || path == null || uri.getQuery() != null) {
      throw new IllegalArgumentException(FORMS);
    }
    token = parts.group("token");
    String host = parts.group("host");
    if (scheme.equals("unix") && host == null && !path.isEmpty()) {
      address = null;
    } else if (scheme.matches("rediss?") && host != null && path.matches("/?0?")) {
      address = InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group("port")));
    } else {
      throw new IllegalArgumentException(FORMS);
    }
  }

  boolean usesTls() {
    return scheme.equals("rediss");
  }

  /** With null for {@code tls}, it trusts what the JVM does. */
  Connection connect(SSLSocketFactory tls, Owner owner) throws IOException {
    Connection connection = address == null ? connectUnix(owner) : connectTcp(tls, owner);
    if (token != null) {
      connection.call("AUTH", token);
    }
    return connection;
  }

  private Connection connectTcp(SSLSocketFactory tls, Owner owner) throws IOException {
    var socket = new Socket();
    owner.own(socket);
    socket.setTcpNoDelay(true);
    socket.setSoLinger(true, 0); // Or the kernel would go on with sends that were given up on.
    socket.setKeepAlive(true);
    if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_EVERY_S);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_EVERY_S);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBES);
    }
    String host = address.getHostString();
    socket.connect(new InetSocketAddress(host, address.getPort()), CONNECT_TIMEOUT_MS);
    if (!usesTls()) {
      return new Connection(socket.getInputStream(), socket.getOutputStream());
    }
    var factory = tls == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : tls;
    var secured = (SSLSocket) factory.createSocket(socket, host, address.getPort(), true);
    var parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return new Connection(secured.getInputStream(), secured.getOutputStream());
  }

  private Connection connectUnix(Owner owner) throws IOException {
    var socket = SocketChannel.open(StandardProtocolFamily.UNIX);
    owner.own(socket);
    socket.connect(UnixDomainSocketAddress.of(path));
    var duplex = new Duplex(socket);
    return new Connection(Channels.newInputStream(duplex), Channels.newOutputStream(duplex));
  }

  /** Before Java 19, the streams of a bare SocketChannel cannot write while a read waits. */
  private record Duplex(SocketChannel socket) implements ByteChannel {
    @Override
    public int read(ByteBuffer buffer) throws IOException {
      return socket.read(buffer);
    }

    @Override
    public int write(ByteBuffer buffer) throws IOException {
      return socket.write(buffer);
    }

    @Override
    public boolean isOpen() {
      return socket.isOpen();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
