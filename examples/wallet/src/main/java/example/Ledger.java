package example;

import dev.understudy.api.HeapState;
import java.util.HashMap;
import java.util.Map;

/** All of a partition's accounts in one instance. */
public class Ledger implements Wallet, HeapState<Ledger.State> {
  private final Map<String, Long> balances = new HashMap<>();
  private final Map<String, Long> overdrafts = new HashMap<>();

  public long deposit(String account, long cents) {
    return balances.merge(account, checked(cents), Math::addExact);
  }

  public long withdraw(String account, long cents) {
    long left = Math.subtractExact(balance(account), checked(cents));
    if (left < -overdrafts.getOrDefault(account, 0L)) {
      throw new IllegalStateException("insufficient funds");
    }
    balances.put(account, left);
    return left;
  }

  public void allowOverdraft(String account, long cents) {
    overdrafts.put(account, checked(cents));
  }

  public long balance(String account) {
    return balances.getOrDefault(account, 0L);
  }

  static long checked(long cents) {
    if (cents < 0) {
      throw new IllegalArgumentException("an amount cannot be negative");
    }
    return cents;
  }

  public record State(Map<String, Long> balances, Map<String, Long> overdrafts) {}

  public State save() {
    return new State(balances, overdrafts);
  }

  public void load(State state) {
    balances.putAll(state.balances());
    overdrafts.putAll(state.overdrafts());
  }
}
