import dev.understudy.remote.Cluster;
import dev.understudy.remote.Remote;
import example.Wallet;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Fills every account, and then deposits with a Zipf exponent of 0.8: as fast as it can, and at
 * 1,000 calls a second of which a quarter are reads. In the end it checks every balance.
 */
public final class WalletBench {
  private static final int IN_FLIGHT = Integer.getInteger("inFlight");
  private static final int IN_FLIGHT_TO_FILL = 8192;
  private static final int WARM_UP_SECONDS = 15;
  private static final int MEASURED_SECONDS = 8;
  private static final int PACED_CALLS = 3000;

  private final SplittableRandom random = new SplittableRandom();
  private final Remote<Wallet> wallet;
  private final long[] balances;

  private WalletBench(Remote<Wallet> wallet, int accounts) {
    this.wallet = wallet;
    balances = new long[accounts];
  }

  public static void main(String[] arguments) {
    try (Cluster cluster = Cluster.connect(arguments[0])) {
      new WalletBench(cluster.service(Wallet.class), Integer.parseInt(arguments[1])).run();
    }
  }

  private void run() {
    InFlight.callWhile(IN_FLIGHT_TO_FILL, account -> account < balances.length, this::deposit);
    writesPerSecond(WARM_UP_SECONDS);
    long rate = writesPerSecond(MEASURED_SECONDS);
    double[] millis = pacedWriteMillis();
    InFlight.callWhile(IN_FLIGHT_TO_FILL, account -> account < balances.length, this::check);
    System.out.printf(
        "%d writes/s; paced, p50 %.1f ms and p99 %.1f ms%n",
        rate, millis[millis.length / 2], millis[millis.length * 99 / 100]);
  }

  private long writesPerSecond(int seconds) {
    long began = System.nanoTime();
    long writes =
        InFlight.callWhile(
            IN_FLIGHT,
            call -> System.nanoTime() - began < seconds * 1_000_000_000L,
            call -> deposit(drawAccount()));
    return writes * 1_000_000_000L / (System.nanoTime() - began);
  }

  private double[] pacedWriteMillis() {
    double[] millis = new double[PACED_CALLS];
    long began = System.nanoTime();
    InFlight.callWhile(
        PACED_CALLS,
        call -> call < PACED_CALLS,
        call -> {
          long due = began + call * 1_000_000L;
          while (System.nanoTime() < due) {
            LockSupport.parkNanos(due - System.nanoTime());
          }
          int account = drawAccount();
          return call % 4 == 0
              ? wallet.async(each -> each.balance("u" + account))
              : deposit(account).thenRun(() -> millis[call] = (System.nanoTime() - due) / 1e6);
        });
    return Arrays.stream(millis).filter(each -> each > 0).sorted().toArray();
  }

  private int drawAccount() {
    double top = Math.pow(balances.length + 1, 0.2);
    return (int) Math.pow(random.nextDouble(1, top), 5) - 1;
  }

  private CompletableFuture<?> deposit(int account) {
    balances[account]++;
    return wallet.async(each -> each.deposit("u" + account, 1));
  }

  private CompletableFuture<?> check(int account) {
    return wallet
        .async(each -> each.balance("u" + account))
        .thenAccept(
            balance -> {
              if (balance != balances[account]) {
                throw new AssertionError("u" + account + " has " + balance);
              }
            });
  }
}
