import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.redisson.Redisson;
import org.redisson.api.redisnode.RedisNode.InfoSection;
import org.redisson.api.redisnode.RedisNodes;
import org.redisson.config.Config;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisSentinelClient;

/** Jedis, Lettuce or Redisson finds the owner, and its successor once it has been killed. Run with -ea. */
public record Sentinel(Supplier<String> info, LongSupplier count) {
  public static void main(String[] args) {
    Servers.runAndExit(
        () -> {
          var client =
              switch (args[0]) {
                case "jedis" -> jedis();
                case "lettuce" -> lettuce();
                default -> redisson();
              };
          long first = client.owner(), before = client.count.getAsLong();
          assert first != 0 && ProcessHandle.of(first).orElseThrow().destroyForcibly();
          Servers.until(() -> client.hasLeft(first));
          assert client.count.getAsLong() == before + 1;
          System.out.println(args[0] + " followed the owner");
        });
  }

  /** The process that the client is connected to, if that is the owner, and otherwise 0. */
  long owner() {
    String text = info.get();
    var id = Pattern.compile("process_id.(\\d+)").matcher(text);
    return text.contains("owns=1") && id.find() ? Long.parseLong(id.group(1)) : 0;
  }

  boolean hasLeft(long first) {
    try {
      long next = owner();
      return next != 0 && next != first;
    } catch (RuntimeException stillAtTheFirst) {
      return false;
    }
  }

  static Sentinel jedis() {
    var sentinels = Servers.PORTS.stream().map(port -> new HostAndPort(Servers.HOST, port));
    var client =
        RedisSentinelClient.builder().masterName("cache").sentinels(sentinels.collect(Collectors.toSet())).build();
    return new Sentinel(client::info, () -> client.incr("sentinel"));
  }

  static Sentinel lettuce() {
    var address = RedisURI.builder().withSentinelMasterId("cache");
    Servers.PORTS.forEach(port -> address.withSentinel(Servers.HOST, port));
    var client = RedisClient.create(address.build()).connect().sync();
    return new Sentinel(client::info, () -> client.incr("sentinel"));
  }

  static Sentinel redisson() {
    var config = new Config();
    var sentinels = config.useSentinelServers().setMasterName("cache");
    Servers.PORTS.forEach(port -> sentinels.addSentinelAddress(Servers.url(port)));
    var client = Redisson.create(config);
    var nodes = client.getRedisNodes(RedisNodes.SENTINEL_MASTER_SLAVE);
    return new Sentinel(
        () -> nodes.getMaster().info(InfoSection.ALL).toString(),
        () -> {
          // Under Sentinel, taking a lock also waits for replicas.
          client.getLock("sentinel-lock").lock();
          long count = client.getAtomicLong("sentinel").incrementAndGet();
          client.getLock("sentinel-lock").unlock();
          return count;
        });
  }
}
