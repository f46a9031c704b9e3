package dev.understudy.cli.backup;

import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.UpgradeRules;
import org.jspecify.annotations.Nullable;

/**
 * Whether a cluster's service can take over another cluster's rows.
 *
 * @param needsTriedVersions whether it must also read what a version that was never enabled may
 *     have stored
 */
record ServiceFit(Schema own, boolean needsTriedVersions) {
  @Nullable String objectionTo(byte[] otherSchema) {
    String objection = UpgradeRules.objectionToRestore(own.encode(), otherSchema);
    if (objection != null || !needsTriedVersions) {
      return objection;
    }
    String lack = UpgradeRules.lackOfTriedVersion(own.encode(), otherSchema);
    return lack == null
        ? null
        : ("a version that only some of its nodes ran may have stored %s."
                + " Start this cluster with that version, or add --without-tried-versions.")
            .formatted(lack);
  }
}
