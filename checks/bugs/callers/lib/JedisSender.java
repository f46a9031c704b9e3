import java.util.*;
import java.util.concurrent.*;
import redis.clients.jedis.*;
import redis.clients.jedis.exceptions.*;

/**
 * Arguments: PORT WRITES_A_SECOND KEY [after]. Posts 0, 1, 2... in pipelines of 100 with Jedis at its defaults, until its input
 * ends. A pipeline whose connection fails is sent again whole, under the same ids.
 */
public class JedisSender {
  public static void main(String[] args) throws Exception {
    RedisClient redis = RedisClient.create("127.0.0.1", Integer.parseInt(args[0]));
    Future<?> stop = CompletableFuture.runAsync(() -> new Scanner(System.in).hasNext());
    System.out.println("connected");
    long ticks = 0, sent = 0, failed = 0;
    for (; !stop.isDone(); Thread.sleep(100_000 / Integer.parseInt(args[1]))) {
      List<String> batch = new ArrayList<>();
      for (String last = "NONE", id; batch.size() < 100; last = id) {
        ticks = Math.max(ticks + 1, System.currentTimeMillis() << 12);
        id = new UUID(ticks >>> 12 << 16 | 0x7000 | ticks & 0xFFF, UUID.randomUUID().getLeastSignificantBits()).toString();
        batch.add(id + (args.length > 3 ? " AFTER " + last : "") + " BOX.POST " + args[2] + " " + sent++);
      }
      for (; !isAnswered(redis, batch); failed++) Thread.sleep(100);
    }
    System.out.printf("{\"sent\": %d, \"ended\": true, \"failed\": %d}%n", sent, failed);
    System.exit(0);
  }

  static boolean isAnswered(RedisClient redis, List<String> batch) {
    try (var pipeline = redis.pipelined()) {
      batch.forEach(words -> pipeline.sendCommand(() -> "ID".getBytes(), words.split(" ")));
      pipeline.sync();
      return true;
    } catch (JedisException lost) {
      return false;
    }
  }
}
