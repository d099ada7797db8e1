import io.lettuce.core.cluster.RedisClusterClient;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.redisson.Redisson;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.data.redis.connection.RedisClusterConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.session.data.redis.RedisSessionRepository;
import redis.clients.jedis.HostAndPort;

/** Jedis or Lettuce in cluster mode, for tests/cache-cluster/follow.py. Or Spring Session and Redisson. Run with -ea. */
public record Cluster(BiConsumer<String, String> set, UnaryOperator<String> get) {
  static final int PORT = 7400;

  public static void main(String[] args) {
    Servers.runAndExit(
        () -> {
          switch (args[0]) {
            case "jedis" -> jedis().follow();
            case "lettuce" -> lettuce().follow();
            default -> {
              springSessionLogsIn();
              redissonUnlocks();
            }
          }
        });
  }

  void follow() {
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      String line = lines.nextLine();
      try {
        for (int n = 0; n < 100; n++) {
          set.accept("seat:" + n, line);
          assert get.apply("seat:" + n).equals(line);
        }
        System.out.println("ok");
      } catch (RuntimeException error) {
        System.out.println(error);
      }
    }
  }

  static Cluster jedis() {
    var client = redis.clients.jedis.RedisClusterClient.create(Set.of(new HostAndPort(Servers.HOST, PORT)));
    return new Cluster(client::set, client::get);
  }

  static Cluster lettuce() {
    var client = RedisClusterClient.create(Servers.url(PORT) + "?timeout=2s").connect().sync();
    return new Cluster(client::set, client::get);
  }

  /** A login gives the session a new id, in another slot, which Spring copies to with DUMP and RESTORE. */
  static void springSessionLogsIn() {
    var context = new AnnotationConfigApplicationContext();
    var nodes = new RedisClusterConfiguration(List.of(Servers.HOST + ":" + PORT));
    context.register(Libraries.PlainSessions.class);
    context.registerBean(LettuceConnectionFactory.class, () -> new LettuceConnectionFactory(nodes));
    context.refresh();
    var sessions = context.getBean(RedisSessionRepository.class);
    for (int n = 0; n < 100; n++) Libraries.aSessionIsShared(sessions, sessions);
    System.out.println("Spring Session logged in 100 times");
  }

  static void redissonUnlocks() {
    var clients = Stream.of(PORT, PORT + 1, PORT + 2).map(Cluster::redisson).toList();
    for (int n = 0; n < 100; n++) {
      var lock = clients.get(0).getLock("seat:" + n);
      lock.lock();
      assert !clients.get(1).getLock("seat:" + n).tryLock();
      lock.unlock();
      assert !lock.isLocked();
    }
    Libraries.aLockKeepsOthersOut(clients);
    System.out.println("Redisson unlocked 100 locks");
  }

  static RedissonClient redisson(int port) {
    var config = new Config();
    config.useClusterServers().addNodeAddress(Servers.url(port));
    return Redisson.create(config);
  }
}
