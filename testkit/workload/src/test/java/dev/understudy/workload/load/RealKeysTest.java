package dev.understudy.workload.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schema;
import dev.understudy.workload.scenario.Origin;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An incident's calls, and the reads that follow them, must keep the real keys and values. */
class RealKeysTest {
  public interface Numbered {
    @Read
    boolean wide(@Key long user);

    @Read
    boolean narrow(@Key int user);

    @Read
    boolean near(@Key int user, double place);
  }

  public static final class Nothing implements Numbered {
    public Nothing(Store unused) {}

    @Override
    public boolean near(int user, double place) {
      return false;
    }

    @Override
    public boolean wide(long user) {
      return false;
    }

    @Override
    public boolean narrow(int user) {
      return false;
    }
  }

  @ParameterizedTest
  @CsvSource({"wide,1234567890123456789", "wide,-9223372036854775808", "narrow,-7"})
  @SuppressWarnings("NullAway") // A real key needs nothing of the load.
  void aNumericKeyIsKept(String method, String key) {
    Workload workload = Workloads.of(Services.bind(Nothing.class, Map.of()));

    assertEquals(key, workload.call(method, new Draw(null, new SplittableRandom(1)).of(key)).key);
  }

  @Test
  void aNegativeZeroIsKept() {
    Schema schema = Services.bind(Nothing.class, Map.of()).description();

    Call call = RealCalls.encode(new Origin.Call(0, "near", "[1, -0.0]"), schema).call();

    assertEquals(-0.0, schema.method("near").plainArguments(call.command).get(1));
  }
}
