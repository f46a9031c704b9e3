import io.lettuce.core.*;
import io.lettuce.core.protocol.ProtocolVersion;
import java.util.*;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.StreamEntryID;
import redis.clients.jedis.params.XReadParams;

/** Arguments: PORT KEY. Each line has a library, a tab, and the entries that its own XREAD gives from 0, as id={fields}. */
public class StreamReaders {
  @SuppressWarnings("unchecked")
  public static void main(String[] args) {
    for (ProtocolVersion version : ProtocolVersion.values()) {
      RedisClient client = RedisClient.create("redis://127.0.0.1:" + args[0]);
      client.setOptions(ClientOptions.builder().protocolVersion(version).build());
      List<String> got = new ArrayList<>();
      client.connect().sync().xread(XReadArgs.StreamOffset.from(args[1], "0")).forEach(each -> got.add(each.getId() + "=" + each.getBody()));
      System.out.println("Lettuce " + version + "\t" + String.join(" ", got));
    }
    List<String> got = new ArrayList<>();
    new Jedis("127.0.0.1", Integer.parseInt(args[0]))
        .xread(XReadParams.xReadParams(), Map.of(args[1], new StreamEntryID()))
        .forEach(stream -> stream.getValue().forEach(each -> got.add(each.getID() + "=" + each.getFields())));
    System.out.println("Jedis\t" + String.join(" ", got));
    System.exit(0);
  }
}
