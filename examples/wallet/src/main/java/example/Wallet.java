package example;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;

public interface Wallet {
  @Write long deposit(@Key String account, long cents);
  @Write long withdraw(@Key String account, long cents);
  @Write void allowOverdraft(@Key String account, long cents);
  @Read long balance(@Key String account);
}
