package example;

import dev.understudy.api.KeyState;
import java.time.Clock;

/** One account in ordinary fields, with no locks, files or sockets. */
public class Account implements Wallet, KeyState<Account.State> {
  private final Clock clock;
  private long balance;
  private long overdraft;
  private long lastDepositMillis;

  public Account(Clock clock) {
    this.clock = clock;
  }

  public long deposit(String account, long cents) {
    balance = Math.addExact(balance, Ledger.checked(cents));
    lastDepositMillis = clock.millis();
    return balance;
  }

  public long withdraw(String account, long cents) {
    long left = Math.subtractExact(balance, Ledger.checked(cents));
    if (left < -overdraft) {
      throw new IllegalStateException("insufficient funds");
    }
    balance = left;
    return balance;
  }

  public void allowOverdraft(String account, long cents) {
    overdraft = Ledger.checked(cents);
  }

  public long balance(String account) {
    return balance;
  }

  public record State(long balance, long overdraft, long lastDepositMillis) {}

  public State save() {
    return new State(balance, overdraft, lastDepositMillis);
  }

  public void load(State state) {
    balance = state.balance();
    overdraft = state.overdraft();
    lastDepositMillis = state.lastDepositMillis();
  }
}
