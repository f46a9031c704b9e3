import dev.understudy.api.ServiceException;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.Tls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Loads the inbox through the typed client, and writes down what was sent and what came back. It
 * judges nothing. Arguments: ADDRESS KEYS RECORD SEED RATE SECONDS FULL_INBOXES GATEWAY_PORT...; with
 * 0 seconds it obeys the lines of its standard input, and runs until that closes.
 */
public final class Recorder {
  private static final int RANKS = 2000;
  private static final int CLIENTS = 4;

  /** No write ever tells this client that a primary has changed, so it is the one to be misled. */
  private static final int READER = 0;

  /** These give up early, so that their writes are retried through another client. */
  private static final int FIRST_IMPATIENT = 2;

  /** A user then gives up its rank, so that the hot spot moves. */
  private static final int REQUESTS_PER_RANK = 600;

  /** The cost of the search for an order grows with the writes that are open together. */
  private static final int OPEN_WRITES_PER_USER = 6;

  private static final int OPEN_READS_PER_USER = 12;
  private static final int PIPELINE_COMMANDS = 60;
  private static final int OPEN_PIPELINES = 4;
  private static final int WHOLE_INBOX = 1000;
  private static final int FILLING_BYTES = 200;
  private static final int BALLAST_MESSAGES = 1000;
  private static final int BALLAST_BYTES = 24_000;
  private static final String DROPPED = "CallDropped";
  private static final long SECOND = 1_000_000_000L;
  private static final long GIVE_UP = 60 * SECOND;

  private final long origin = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private final String run = Long.toString(System.currentTimeMillis(), 36);
  private final List<Cluster> clusters = new ArrayList<>();
  private final List<Remote<Inbox>> inboxes = new ArrayList<>();

  /** As clients, these are numbered after the typed ones. */
  private final List<Gateway> gateways = new ArrayList<>();

  private final List<User> everyone = new ArrayList<>();
  private final List<User> pipelining = new ArrayList<>();
  private final User[] byRank = new User[RANKS];
  private final double[] popularity = new double[RANKS];
  private final AtomicInteger open = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Queue<Request> keptForRepeats = new ConcurrentLinkedQueue<>();
  private final PrintWriter record;
  private final Random random;
  private final Queue<Runnable> betweenRequests = new ConcurrentLinkedQueue<>();

  /** So many of the hottest ranks belong to users whose inboxes were filled at the start. */
  private int fullRanks;

  private long serial;
  private volatile boolean stopped;
  private volatile boolean readerRests;
  private volatile boolean onlyReads;

  /** A read that has timed out is tried through any client, as a write is, and not its own. */
  private volatile boolean readsMoveOn;

  /** An impatient client keeps asking for a read that does this. */
  private volatile String nagging;

  /** No request is tried again, so that none is open when the operator accepts a loss. */
  private volatile boolean givingUp;

  private volatile boolean keepsForRepeats;

  /** Once an inbox cannot be read back the run has failed, and the rest get one short try each. */
  private volatile boolean hopeless;

  private static final class User {
    final String name;
    final AtomicInteger openWrites = new AtomicInteger();
    final AtomicInteger openReads = new AtomicInteger();
    int requests;
    int appends;

    User(String name) {
      this.name = name;
    }
  }

  private enum Role {
    /** The client library or the gateway picks the id and does all the retrying. */
    PLAIN,
    /** Retried under one id, through any client, until it is answered. */
    PERSISTENT,
    /** Dropped after a refusal, which must mean that it never takes effect. */
    QUITTER,
    /** Another call under the id of an earlier one. */
    REPEAT,
    /** Fills an inbox before the load begins. */
    FILL,
    READ,
    FINAL
  }

  /** One request, with all its attempts. */
  private final class Request {
    final long number;
    final User user;
    final String method;
    final Object argument;
    final Role role;
    RequestId id;
    long start;
    int attempts;
    boolean doubtful;
    List<Long> piped;

    Request(long number, User user, String method, Object argument, Role role) {
      this.number = number;
      this.user = user;
      this.method = method;
      this.argument = argument;
      this.role = role;
    }

    boolean reads() {
      return role == Role.READ || role == Role.FINAL;
    }

    AtomicInteger openOfUser() {
      return reads() ? user.openReads : user.openWrites;
    }

    void begin(int client) {
      open.incrementAndGet();
      openOfUser().incrementAndGet();
      if (client < CLIENTS) {
        beginTyped(client);
      } else {
        beginAtGateway(client);
      }
    }

    boolean needsId() {
      return role == Role.PERSISTENT || role == Role.QUITTER;
    }

    void beginTyped(int client) {
      start = now();
      if (needsId()) {
        id = clusters.get(client).newId();
      }
      firstAttempt(client);
    }

    void beginAtGateway(int client) {
      start = now();
      if (!needsId()) {
        firstAttempt(client);
        return;
      }
      gateways
          .get(client - CLIENTS)
          .send(List.of("NEWID"))
          .thenApply(reply -> id = RequestId.parse((String) reply.value()))
          .whenComplete(
              (given, failure) -> {
                if (failure == null) {
                  firstAttempt(client);
                } else {
                  finish(failure.getCause() instanceof Gateway.Failure ? "refused" : "error", "" + failure);
                }
              });
    }

    void firstAttempt(int client) {
      if (role == Role.PERSISTENT && ThreadLocalRandom.current().nextInt(4) == 0) {
        repeatLater();
      }
      attempt(client);
    }

    Request repeat() {
      Request again = new Request(number, user, method, argument, Role.REPEAT);
      again.id = id;
      return again;
    }

    /** At once, to race the first call, or late enough to meet another primary. */
    void repeatLater() {
      Request again = repeat();
      int longest = new int[] {1, 50, 3000, 15_000}[ThreadLocalRandom.current().nextInt(4)];
      Runnable begin =
          () -> {
            if (!stopped) {
              again.begin(anyWriter());
            }
          };
      timer.schedule(begin, ThreadLocalRandom.current().nextInt(longest), TimeUnit.MILLISECONDS);
    }

    void attempt(int client) {
      attempts++;
      CompletableFuture<Object> answer =
          client < CLIENTS
              ? inboxes.get(client).async(id, call())
              : gateways.get(client - CLIENTS).send(command()).thenApply(this::typed);
      answer.whenComplete((result, failure) -> onAnswer(client, result, failure));
    }

    List<Object> command() {
      List<Object> words = new ArrayList<>(List.of("INBOX." + method, user.name));
      if (!method.equals("unread")) {
        words.add(argument);
      }
      if (id != null) {
        words.addAll(List.of("ID", id));
      } else if (!reads()) {
        words.addAll(0, List.of("ID", "NONE"));
      }
      return words;
    }

    /** What the typed client would have returned. */
    Object typed(Gateway.Reply reply) {
      piped = List.of(reply.connection(), reply.position());
      return switch (method) {
        case "delete" -> reply.value().equals(1L);
        case "list" -> ((List<?>) reply.value()).stream().map(each -> message((List<?>) each)).toList();
        default -> reply.value();
      };
    }

    Function<Inbox, Object> call() {
      return switch (method) {
        case "append" -> inbox -> inbox.append(user.name, (String) argument);
        case "markRead" -> inbox -> inbox.markRead(user.name, (Integer) argument);
        case "delete" -> inbox -> inbox.delete(user.name, (Integer) argument);
        case "list" -> inbox -> inbox.list(user.name, (Integer) argument);
        default -> inbox -> inbox.unread(user.name);
      };
    }

    void onAnswer(int client, Object result, Throwable failure) {
      if (failure == null) {
        if (keepsForRepeats && role == Role.PERSISTENT) {
          keptForRepeats.add(this);
        }
        finish("ok", result);
      } else if (failure instanceof CallFailedException failed) {
        onFailure(client, failed.outcome() == Outcome.UNKNOWN, failed.reason());
      } else if (failure.getCause() instanceof Gateway.Failure failed
          && failed.getMessage().matches("(REFUSED|UNKNOWN)\\b.*")) {
        onFailure(client, failed.getMessage().startsWith("UNKNOWN"), failed.getMessage());
      } else if (wasDropped(failure)) {
        finish("dropped", failure.toString());
      } else {
        finish("error", failure.toString());
      }
    }

    void onFailure(int client, boolean unknown, String reason) {
      doubtful |= unknown;
      boolean plain = role == Role.PLAIN || role == Role.FILL;
      boolean quits = givingUp || plain || (role == Role.QUITTER && !doubtful);
      if (quits || hopeless || reason.contains("expired") || now() - start > GIVE_UP) {
        hopeless |= role == Role.FINAL;
        finish(doubtful ? "unknown" : "refused", reason);
      } else {
        int next = reads() && client < CLIENTS && !readsMoveOn ? client : anyWriter();
        timer.schedule(() -> attempt(next), 20, TimeUnit.MILLISECONDS);
      }
    }

    void finish(String outcome, Object result) {
      record.println(
          Json.of(
              Arrays.asList(
                  user.name, number, role.name(), method, argument, start, now(), attempts, outcome,
                  result, piped)));
      openOfUser().decrementAndGet();
      open.decrementAndGet();
    }
  }

  private Recorder(String address, Path keys, Path file, long seed, List<String> gatewayPorts)
      throws IOException {
    record = new PrintWriter(Files.newBufferedWriter(file));
    random = new Random(seed);
    Security security = new Security(Tls.load(keys, Rights.CLIENT), false);
    for (int client = 0; client < CLIENTS; client++) {
      long patience = client >= FIRST_IMPATIENT ? SECOND * 6 / 10 : 60 * SECOND;
      clusters.add(connect(address, security, patience));
      inboxes.add(clusters.get(client).service(Inbox.class));
    }
    for (String port : gatewayPorts) {
      gateways.add(new Gateway(keys, Integer.parseInt(port)));
    }
    for (int rank = 0; rank < RANKS; rank++) {
      popularity[rank] = (rank == 0 ? 0 : popularity[rank - 1]) + 1.0 / (rank + 1);
    }
  }

  /** An impatient client is as impatient with its first handshake. */
  private static Cluster connect(String address, Security security, long patience) {
    for (int tries = 1; ; tries++) {
      try {
        return Cluster.connect(
            Address.parseAll(address), security, ClientSettings.DEFAULTS.withTimeoutNanos(patience));
      } catch (CallFailedException failed) {
        if (tries * patience > 30 * SECOND) {
          throw failed;
        }
      }
    }
  }

  private long now() {
    return origin + System.nanoTime();
  }

  private int anyWriter() {
    return ThreadLocalRandom.current().nextInt(READER + 1, CLIENTS + gateways.size());
  }

  private User drawUser() {
    int found = Arrays.binarySearch(popularity, random.nextDouble() * popularity[RANKS - 1]);
    int rank = found < 0 ? -found - 1 : found;
    User user = byRank[rank];
    if (user != null && user.requests < REQUESTS_PER_RANK) {
      return user;
    } else if (rank >= fullRanks) {
      return newUser(rank);
    }
    int other = random.nextInt(fullRanks);
    user.requests = 0;
    byRank[rank] = byRank[other];
    byRank[other] = user;
    return user;
  }

  private User newUser(int rank) {
    byRank[rank] = newUser();
    return byRank[rank];
  }

  private User newUser() {
    User user = new User(run + "-" + everyone.size());
    everyone.add(user);
    return user;
  }

  private void fill(int ranks) throws InterruptedException {
    for (fullRanks = 0; fullRanks < ranks; fullRanks++) {
      newUser(fullRanks);
    }
    for (int n = 0; n < WHOLE_INBOX; n++) {
      for (User user : everyone) {
        while (user.openWrites.get() >= OPEN_WRITES_PER_USER) {
          Thread.sleep(1);
        }
        user.appends++;
        String body = ++serial + ".".repeat(FILLING_BYTES);
        new Request(serial, user, "append", body, Role.FILL).begin(READER + 1);
      }
    }
    awaitOpenAtMost(0);
  }

  /** It goes to the hottest user, so that whatever it leaves behind is read. */
  private void misbehave(String method, String misdeed) {
    serial++;
    Request request =
        method.equals("append")
            ? new Request(serial, byRank[0], method, "!" + misdeed + " " + serial, Role.PERSISTENT)
            : new Request(serial, byRank[0], method, -1 - Moody.MISDEEDS.indexOf(misdeed), Role.READ);
    request.begin(READER + 1);
  }

  /** It gives up before any answer can come, so only what it does to the others is recorded. */
  private void nag() {
    String misdeed = nagging;
    if (misdeed != null) {
      int limit = -1 - Moody.MISDEEDS.indexOf(misdeed);
      inboxes.get(FIRST_IMPATIENT).async(null, inbox -> inbox.list(byRank[0].name, limit));
    }
  }

  /** Appends and reads for a new user, all sent at once on one connection. */
  private void sendPipeline() {
    pipelining.removeIf(user -> user.openWrites.get() + user.openReads.get() == 0);
    if (gateways.isEmpty() || onlyReads || pipelining.size() >= OPEN_PIPELINES) {
      return;
    }
    User user = newUser();
    pipelining.add(user);
    int client = CLIENTS + random.nextInt(gateways.size());
    for (int n = 0; n < PIPELINE_COMMANDS; n++) {
      serial++;
      Request request =
          random.nextInt(4) == 0
              ? new Request(serial, user, "list", 3, Role.READ)
              : new Request(serial, user, "append", serial + ".", Role.PLAIN);
      request.begin(client);
    }
  }

  private static boolean wasDropped(Throwable failure) {
    return failure instanceof ServiceException thrown
        ? thrown.type().equals(DROPPED)
        : failure.getCause() instanceof Gateway.Failure failed
            && failed.getMessage().startsWith("THROWN " + DROPPED);
  }

  private void sendOne() {
    User user = drawUser();
    int kind = random.nextInt(onlyReads ? 60 : 0, 100);
    boolean reads = kind >= 60;
    if (reads
        ? user.openReads.get() >= OPEN_READS_PER_USER
        : user.openWrites.get() >= OPEN_WRITES_PER_USER) {
      return;
    }
    user.requests++;
    serial++;
    if (reads) {
      String method = kind < 90 ? "list" : "unread";
      new Request(serial, user, method, 3, Role.READ)
          .begin(random.nextBoolean() && !readerRests ? READER : anyWriter());
      return;
    }
    int client = anyWriter();
    boolean plain = (client < FIRST_IMPATIENT || client >= CLIENTS) && random.nextInt(4) > 0;
    Role role = plain ? Role.PLAIN : kind % 5 == 0 ? Role.QUITTER : Role.PERSISTENT;
    if (kind < 48) {
      user.appends++;
      String body = serial + ".".repeat(random.nextInt(40));
      new Request(serial, user, "append", body, role).begin(client);
    } else {
      int recent = Math.max(1, user.appends + 1 - random.nextInt(6));
      new Request(serial, user, kind < 54 ? "markRead" : "delete", recent, role).begin(client);
    }
  }

  private void load(int rate) {
    long began = now();
    for (long sent = 0; !stopped; ) {
      long due = (long) ((now() - began) / 1e9 * rate);
      for (sent = Math.max(sent, due - rate / 10); sent < due; sent++) {
        sendOne();
        if (sent % (rate / 2) == 0) {
          sendPipeline();
          nag();
        }
      }
      for (Runnable task; (task = betweenRequests.poll()) != null; ) {
        task.run();
      }
      LockSupport.parkNanos(SECOND / 500);
    }
  }

  /** Fills logs and makes copies long. These inboxes are not recorded. */
  private void addBallast() {
    byte[] noise = new byte[BALLAST_BYTES];
    for (int n = 0; n < BALLAST_MESSAGES; n++) {
      ThreadLocalRandom.current().nextBytes(noise);
      String body = Base64.getEncoder().encodeToString(noise);
      inboxes.get(READER + 1).blocking().append("ballast-" + n, body);
    }
  }

  private void giveUp() throws InterruptedException {
    stopped = true;
    givingUp = true;
    awaitOpenAtMost(0);
    givingUp = false;
  }

  private void readEverythingBack() throws InterruptedException {
    awaitOpenAtMost(0);
    for (Request answered : keptForRepeats) {
      answered.repeat().begin(anyWriter());
      awaitOpenAtMost(255);
    }
    awaitOpenAtMost(0);
    for (User user : everyone) {
      new Request(++serial, user, "list", WHOLE_INBOX, Role.FINAL).begin(FIRST_IMPATIENT);
      awaitOpenAtMost(15); // More full inboxes at once would outlast that client's patience.
    }
    awaitOpenAtMost(0);
    endRecord();
  }

  private void endRecord() {
    record.println(Json.of(List.of("end", serial)));
    record.close();
  }

  private void awaitOpenAtMost(int limit) throws InterruptedException {
    while (open.get() > limit) {
      Thread.sleep(2);
    }
  }

  private static Message message(List<?> namesAndValues) {
    Function<String, Object> field = name -> namesAndValues.get(namesAndValues.indexOf(name) + 1);
    return new Message((Long) field.apply("id"), (String) field.apply("body"), field.apply("read").equals(1L));
  }

  /** Answers each order once it has been carried out, with the name of the hottest user. */
  private void obeyInput() throws IOException, InterruptedException {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
    for (String order; (order = orders.readLine()) != null; System.out.println(byRank[0].name)) {
      String[] words = order.split(" ");
      if (words[0].equals("misbehave")) {
        betweenRequests.add(() -> misbehave(words[1], words[2]));
        continue;
      }
      switch (order) {
        case "name the hottest user" -> {}
        case "toggle reader" -> readerRests = !readerRests;
        case "toggle keeping for repeats" -> keepsForRepeats = !keepsForRepeats;
        case "toggle moving on" -> readsMoveOn = !readsMoveOn;
        case "toggle writes" -> onlyReads = !onlyReads;
        case "nag with sleep", "nag with spin" -> nagging = words[2];
        case "stop nagging" -> nagging = null;
        case "add ballast" -> addBallast();
        case "give up" -> giveUp();
        case "end the record" -> endRecord();
        default -> throw new IllegalArgumentException(order);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    Recorder recorder =
        new Recorder(
            arguments[0],
            Path.of(arguments[1]),
            Path.of(arguments[2]),
            Long.parseLong(arguments[3]),
            List.of(arguments).subList(7, arguments.length));
    int seconds = Integer.parseInt(arguments[5]);
    // The clients' threads would keep a failed recorder alive.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    recorder.fill(Math.max(1, Integer.parseInt(arguments[6])));
    Thread load = new Thread(() -> recorder.load(Integer.parseInt(arguments[4])));
    load.start();
    System.out.println("recording");
    if (seconds == 0) {
      recorder.obeyInput();
    }
    Thread.sleep(seconds * 1000L);
    recorder.stopped = true;
    load.join();
    recorder.readEverythingBack();
    System.exit(0);
  }
}
