package example;

import dev.understudy.api.Codec;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;

/** The same accounts in a store, which the framework keeps on disk. */
public class StoredLedger implements Wallet {
  private static final byte[] ROW = Rows.key(0);

  public record Account(long balance, long overdraft) {}

  private final Store store;
  private final Codec<Account> accounts;

  public StoredLedger(Store store, Codec<Account> accounts) {
    this.store = store;
    this.accounts = accounts;
  }

  public long deposit(String account, long cents) {
    Account old = get(account);
    long sum = Math.addExact(old.balance(), Ledger.checked(cents));
    put(account, new Account(sum, old.overdraft()));
    return sum;
  }

  public long withdraw(String account, long cents) {
    Account old = get(account);
    long left = Math.subtractExact(old.balance(), Ledger.checked(cents));
    if (left < -old.overdraft()) {
      throw new IllegalStateException("insufficient funds");
    }
    put(account, new Account(left, old.overdraft()));
    return left;
  }

  public void allowOverdraft(String account, long cents) {
    put(account, new Account(balance(account), Ledger.checked(cents)));
  }

  public long balance(String account) {
    return get(account).balance();
  }

  private Account get(String name) {
    byte[] row = store.rows(name).get(ROW);
    return row == null ? new Account(0, 0) : accounts.decode(row);
  }

  private void put(String name, Account account) {
    store.rows(name).put(ROW, accounts.encode(account));
  }
}
