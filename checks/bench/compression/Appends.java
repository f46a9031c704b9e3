import dev.understudy.inbox.Inbox;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Appends as fast as a cluster takes them. Arguments: the managers, seconds, and chat or random. */
public final class Appends {
  private static final int IN_FLIGHT = 2048;
  private static final int USERS = 200_000;
  private static final int BODY_CHARS = 250;

  /** A block never holds one twice, but by chance. */
  private static final int BODIES = 200_000;

  public static void main(String[] arguments) {
    Remote<Inbox> client = Cluster.connect(arguments[0]).service(Inbox.class);
    int seconds = Integer.parseInt(arguments[1]);
    Random random = new Random(1);
    ChatText chat = arguments[2].equals("chat") ? new ChatText(random) : null;
    List<String> bodies = Stream.generate(() -> body(chat, random)).limit(BODIES).toList();
    Semaphore room = new Semaphore(IN_FLIGHT);
    LongAdder failed = new LongAdder();
    long sent = 0;
    for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < end; sent++) {
      room.acquireUninterruptibly();
      String user = "u" + random.nextInt(USERS);
      String body = bodies.get(random.nextInt(BODIES));
      client
          .async(inbox -> inbox.append(user, body))
          .whenComplete(
              (id, failure) -> {
                failed.add(failure == null ? 0 : 1);
                room.release();
              });
    }
    room.acquireUninterruptibly(IN_FLIGHT);
    System.out.println(sent / seconds + " appends/s, " + failed + " failed");
    System.exit(failed.sum() == 0 ? 0 : 1);
  }

  private static String body(ChatText chat, Random random) {
    StringBuilder body = new StringBuilder();
    while (body.length() < BODY_CHARS) {
      body.append(chat == null ? (char) random.nextInt('!', '~') : chat.message() + " ");
    }
    return body.toString();
  }
}
