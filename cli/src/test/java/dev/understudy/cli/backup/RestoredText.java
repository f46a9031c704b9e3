package dev.understudy.cli.backup;

import dev.understudy.service.schema.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The values of all rows that a restore would send, got without a cluster to take them. */
public final class RestoredText {
  private RestoredText() {}

  public static String of(SavedBackup backup) throws IOException {
    int partitions = backup.manifest.parts().size();
    RestoredRows rows =
        new RestoredRows(backup, Schema.decode(backup.manifest.schema()), partitions, null, 4);
    List<ArchiveCut> cuts = rows.check(ids -> {});
    StringBuilder text = new StringBuilder();
    for (int partition = 0; partition < partitions; partition++) {
      rows.read(
          partition,
          cuts,
          (group, key, value) -> text.append(new String(value, StandardCharsets.ISO_8859_1)));
    }
    return text.toString();
  }
}
