package dev.understudy.cli.backup;

import dev.understudy.service.Admissions;
import dev.understudy.service.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Whether a cluster's service can take over another cluster's rows.
 *
 * @param needsTriedVersions whether it must also read what a version that was never enabled may
 *     have stored
 */
record ServiceFit(Schema own, boolean needsTriedVersions) {
  @Nullable String objectionTo(byte[] otherSchema) {
    String objection = Admissions.objectionToRestore(own.encode(), otherSchema);
    if (objection != null || !needsTriedVersions) {
      return objection;
    }
    String lack = Admissions.lackOfTriedVersion(own.encode(), otherSchema);
    return lack == null
        ? null
        : ("a version that only some of its nodes ran may have stored %s."
                + " Start this cluster with that version, or add --without-tried-versions.")
            .formatted(lack);
  }
}
