package dev.understudy.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.understudy.env.Environment;
import dev.understudy.process.support.Json;
import dev.understudy.state.machine.Position;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Says what a backup consists of, or, for one that is under way, which positions it must reach.
 *
 * @param cluster the id of the cluster that it was taken from
 * @param began every write that was acknowledged before this time is in the backup
 * @param schema the service's, encoded
 * @param parts one for each partition, in their order
 * @param starts the position after which each partition is archived, or none without an archive
 * @param packs the names of the files that several partitions share
 */
record BackupManifest(
    String cluster,
    String began,
    byte[] schema,
    List<Part> parts,
    List<Position> starts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> packs) {
  /**
   * It rises with each feature level, since an earlier release's restore would pass on rows whose
   * level it does not know. It also fixes how {@link Steps} cuts a file, on which a resumed restore
   * relies.
   */
  private static final int FORMAT = Environment.BUILD_LEVEL + 2;

  BackupManifest {
    packs = Objects.requireNonNullElse(packs, List.of());
    if (!packs.stream().allMatch(name -> name.matches(Packs.NAME))) {
      throw new IllegalArgumentException("no pack has one of the names " + packs);
    }
  }

  BackupManifest(
      String cluster, String began, byte[] schema, List<Part> parts, List<Position> starts) {
    this(cluster, began, schema, parts, starts, List.of());
  }

  /**
   * A partition's file. The size and the checksum are 0 and empty while the backup is under way.
   */
  record Part(Position position, long bytes, String sha256) {}

  private record Sealed(int format, String sha256, BackupManifest backup) {}

  static BackupManifest parse(Path file, byte[] bytes) throws IOException {
    JsonNode format = formatOf(file, bytes);
    if (format.asInt() > FORMAT) {
      throw new IllegalArgumentException(
          file + " has format " + format + ", and this build reads formats up to " + FORMAT);
    }
    Sealed sealed = Json.parse(file.toString(), bytes, Sealed.class);
    if (sealed.format < 1
        || sealed.backup == null
        || !sealed.backup.checksum().equals(sealed.sha256)) {
      throw new IllegalArgumentException(file + " is damaged: it fails its checksum");
    }
    return sealed.backup;
  }

  static boolean isOfEarlierRelease(Path file, byte[] bytes) throws IOException {
    return formatOf(file, bytes).asInt() < FORMAT;
  }

  private static JsonNode formatOf(Path file, byte[] bytes) throws IOException {
    return Json.parse(file.toString(), bytes, JsonNode.class).path("format");
  }

  byte[] toBytes() throws IOException {
    return Json.pretty(new Sealed(FORMAT, checksum(), this));
  }

  /** Tells this backup from others, and is never 0. */
  long id() {
    return HexFormat.fromHexDigitsToLong(checksum(), 0, 16) | 1;
  }

  boolean archived() {
    return !starts.isEmpty();
  }

  long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  private String checksum() {
    byte[] text = Json.line(this).getBytes(StandardCharsets.UTF_8);
    return HexFormat.of().formatHex(SnapshotFile.sha256().digest(text));
  }
}
