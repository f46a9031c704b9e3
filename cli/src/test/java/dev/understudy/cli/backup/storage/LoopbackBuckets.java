package dev.understudy.cli.backup.storage;

import java.time.Duration;
import java.util.Map;

/** Opens a test's bucket within the test's own process, and gives up on a stall sooner. */
public final class LoopbackBuckets {
  private LoopbackBuckets() {}

  public static Storage at(String prefix, int port) {
    Map<String, String> environment =
        Map.of(
            "AWS_ENDPOINT_URL", "http://127.0.0.1:" + port,
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "operator",
            "AWS_SECRET_ACCESS_KEY", "of-this-test");
    return new BucketStorage(Bucket.at("s3://chat/" + prefix, environment, Duration.ofSeconds(3)));
  }
}
