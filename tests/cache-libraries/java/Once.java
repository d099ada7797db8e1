import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisSentinelClient;

/** Once jedis|lettuce STOP|KILL: set up as docs/cache.md says, it counts once when the owner fails. Run with -ea. */
public class Once {
  public static void main(String[] args) {
    Servers.runAndExit(
        () -> {
          var connect = args[0].equals("jedis") ? jedis() : lettuce();
          var add = connect.get();
          long before = add.applyAsLong(0), least = 1;
          assert new ProcessBuilder("tests/cache-libraries/fail-owner", args[1]).start().waitFor() == 0;
          try {
            add.applyAsLong(1);
          } catch (RuntimeException inDoubt) {
            least = 0;
          }
          var count = new AtomicLong();
          Servers.until(
              () -> {
                try {
                  count.set(connect.get().applyAsLong(0) - before);
                  return true;
                } catch (RuntimeException stillAtTheFirst) {
                  return false;
                }
              });
          assert least <= count.get() && count.get() <= 1 : count;
          System.out.println(args[0] + " counted " + count + " after " + args[1] + (least == 0 ? ", in doubt" : ""));
        });
  }

  static Supplier<LongUnaryOperator> jedis() {
    var sentinels = Servers.PORTS.stream().map(port -> new HostAndPort(Servers.HOST, port));
    var client =
        RedisSentinelClient.builder().masterName("cache").sentinels(sentinels.collect(Collectors.toSet())).build();
    return () -> step -> client.incrBy("once", step);
  }

  static Supplier<LongUnaryOperator> lettuce() {
    var address = RedisURI.builder().withSentinelMasterId("cache").withTimeout(Duration.ofSeconds(2));
    Servers.PORTS.forEach(port -> address.withSentinel(Servers.HOST, port));
    var client = RedisClient.create(address.build());
    client.setOptions(ClientOptions.builder().autoReconnect(false).build());
    return () -> {
      var commands = client.connect().sync();
      return step -> commands.incrby("once", step);
    };
  }
}
