package dev.understudy.workload.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A whole run, as a scenario file describes it. Times are in nanoseconds. Those of bursts and
 * faults count from the end of the warm-up.
 *
 * @param expect upper limits on numbers in the report, by name
 */
public record Scenario(
    Fleet fleet,
    Traffic workload,
    Settings settings,
    List<Burst> bursts,
    List<Fault> faults,
    Map<String, Double> expect,
    Origin origin) {

  /** Reads a file, or throws {@link ScenarioException} with the line and the cause. */
  public static Scenario read(Path file) {
    return read(file, List.of());
  }

  /** As {@link #read(Path)}, and refuses a mix that names other operations than these. */
  public static Scenario read(Path file, Collection<String> operations) {
    try (InputStream in = Files.newInputStream(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(in.readNBytes(ScenarioReader.MAX_BYTES + 1));
      if (bytes.remaining() > ScenarioReader.MAX_BYTES) {
        throw new ScenarioException(
            "a scenario may be at most " + Quantity.SIZE.format(ScenarioReader.MAX_BYTES));
      }
      return ScenarioReader.parse(
          StandardCharsets.UTF_8.newDecoder().decode(bytes).toString(), operations);
    } catch (CharacterCodingException bad) {
      throw new ScenarioException(
          file + ": TOML must be in UTF-8, and this file is not; save it again as UTF-8");
    } catch (NoSuchFileException absent) {
      throw new ScenarioException(file + ": there is no such file");
    } catch (IOException failure) {
      throw new ScenarioException(file + ": cannot be read: " + failure);
    } catch (ScenarioException bad) {
      throw new ScenarioException(file + ": " + bad.getMessage());
    }
  }

  /** Reads TOML. The empty text gives the defaults. */
  public static Scenario parse(String toml) {
    return ScenarioReader.parse(toml, List.of());
  }

  /** The text that {@link #parse} turns into an equal scenario. */
  public String toToml() {
    return ScenarioWriter.write(this);
  }

  /**
   * Changes one key, checked as in a file: {@code with("fleet.nodes", 5)}, {@code
   * with("workload.duration", "3s")}. A time may also be a {@link Duration}. Null gives the
   * default.
   */
  public Scenario with(String key, @Nullable Object value) {
    return ScenarioReader.change(withOrigin(Origin.NONE), key, value).withOrigin(origin);
  }

  public Scenario withFaults(List<Fault> others) {
    return new Scenario(fleet, workload, settings, bursts, List.copyOf(others), expect, origin);
  }

  public Scenario withBursts(List<Burst> others) {
    return new Scenario(fleet, workload, settings, List.copyOf(others), faults, expect, origin);
  }

  public Scenario withSettings(Settings others) {
    return new Scenario(fleet, workload, others, bursts, faults, expect, origin);
  }

  /** Sets one line of {@code [expect]}. */
  public Scenario withLimit(String name, double limit) {
    Map<String, Double> limits = new LinkedHashMap<>(expect);
    limits.put(name, limit);
    return new Scenario(fleet, workload, settings, bursts, faults, limits, origin);
  }

  public Scenario withOrigin(Origin other) {
    return new Scenario(fleet, workload, settings, bursts, faults, expect, other);
  }
}
