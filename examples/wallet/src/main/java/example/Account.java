package example;

import dev.understudy.api.KeyState;

/** One account in ordinary fields, with no locks, files or sockets. */
public class Account implements Wallet, KeyState<Account.State> {
  private long balance;
  private long overdraft;

  public long deposit(String account, long cents) {
    balance = Math.addExact(balance, Ledger.checked(cents));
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

  public record State(long balance, long overdraft) {}

  public State save() {
    return new State(balance, overdraft);
  }

  public void load(State state) {
    balance = state.balance();
    overdraft = state.overdraft();
  }
}
