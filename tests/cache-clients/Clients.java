import io.lettuce.core.SetArgs;
import java.util.Arrays;
import redis.clients.jedis.params.SetParams;

/** Jedis and Lettuce, with their defaults, through different cache servers. Run with -ea. */
public class Clients {
  public static void main(String[] args) {
    int port = Integer.parseInt(args[0]);
    try (var jedis = redis.clients.jedis.RedisClient.create("127.0.0.1", port);
        var client = io.lettuce.core.RedisClient.create("redis://127.0.0.1:" + (port + 1));
        var connection = client.connect()) {
      var lettuce = connection.sync();
      assert "OK".equals(jedis.set("java:seat", "ann", SetParams.setParams().nx()));
      assert lettuce.set("java:seat", "bob", SetArgs.Builder.nx()) == null;
      assert "ann".equals(lettuce.setGet("java:seat", "bob", SetArgs.Builder.nx()));
      assert "ann".equals(jedis.setGet("java:seat", "ann", SetParams.setParams().nx()));
      assert "OK".equals(lettuce.set("java:session", "s", SetArgs.Builder.px(600_000)));
      assert jedis.ttl("java:session") > 0;
      assert jedis.mget("java:seat", "java:none").equals(Arrays.asList("ann", null));
      assert lettuce.expire("java:seat", 60) && jedis.exists("java:seat");

      try (var pipeline = jedis.pipelined()) {
        for (int n = 0; n < 100; n++) pipeline.incr("java:count");
      }
      assert lettuce.incr("java:count") == 101;
      assert lettuce.del("java:seat", "java:session", "java:count") == 3;
      assert lettuce.info().contains("process_id:");
    }
  }
}
