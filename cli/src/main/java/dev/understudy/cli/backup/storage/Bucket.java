package dev.understudy.cli.backup.storage;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects under one prefix of an S3 bucket. The library repeats requests that fail. */
final class Bucket implements Closeable {
  static final String SCHEME = "s3://";

  private static final Pattern ADDRESS = Pattern.compile(SCHEME + "([\\w.-]+)((?:/[^/]+)*)/?");
  private static final int ATTEMPTS = 10;
  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  /** Stands for it in the names of files. */
  final Path root;

  private final String address;
  private final String name;
  private final String prefix;
  private final S3Client client;

  /** Its key lacks the prefix. */
  record Listed(String key, long bytes, Instant modified) {}

  record Document(byte[] bytes, String tag) {}

  private Bucket(String address, String name, String path, S3Client client) {
    this.address = address;
    this.name = name;
    this.client = client;
    prefix = path.isEmpty() ? "" : path.substring(1) + "/";
    root = Path.of(name + path);
  }

  static Bucket at(String address, Map<String, String> environment) {
    return at(address, environment, Duration.ofSeconds(30));
  }

  /** All that the library would otherwise look for is given, so it asks no metadata service. */
  static Bucket at(String address, Map<String, String> environment, Duration longestSilence) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches() || address.matches(".*/\\.\\.?(/.*)?")) {
      throw new IllegalArgumentException(address + " is not of the form s3://BUCKET/PREFIX");
    }
    String id = required(environment, "AWS_ACCESS_KEY_ID");
    String secret = required(environment, "AWS_SECRET_ACCESS_KEY");
    String token = environment.getOrDefault("AWS_SESSION_TOKEN", "");
    String endpoint = environment.getOrDefault("AWS_ENDPOINT_URL", "");
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(required(environment, "AWS_REGION")))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    token.isEmpty()
                        ? AwsBasicCredentials.create(id, secret)
                        : AwsSessionCredentials.create(id, secret, token)))
            .defaultsMode(DefaultsMode.STANDARD)
            .httpClient(new WholeExchanges(longestSilence))
            // Content-MD5 covers each upload, and unlike the newer checksums every store takes it.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                overrides ->
                    overrides.retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(ATTEMPTS)
                            .circuitBreakerEnabled(false)
                            .build()));
    if (!endpoint.isEmpty()) {
      if (!endpoint.matches("https?://.+")) {
        throw new IllegalArgumentException("AWS_ENDPOINT_URL must begin with https:// or http://");
      }
      builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
    }
    return new Bucket(address, parts.group(1), parts.group(2), builder.build());
  }

  private static String required(Map<String, String> environment, String variable) {
    String value = environment.getOrDefault(variable, "");
    if (value.isEmpty()) {
      throw new IllegalArgumentException("an s3:// address needs the variable " + variable);
    }
    return value;
  }

  void put(String key, byte[] bytes) throws IOException {
    call(() -> upload(key, bytes, request -> {}));
  }

  /**
   * Returns the new tag, or null if the object's was not that. A null tag stands for no object. An
   * upload that was repeated may be refused because it had succeeded.
   */
  @Nullable String putIf(String key, byte[] bytes, @Nullable String tag) throws IOException {
    try {
      return upload(
          key,
          bytes,
          tag == null ? request -> request.ifNoneMatch("*") : request -> request.ifMatch(tag));
    } catch (SdkException failure) {
      if (failure instanceof S3Exception refused
          && List.of(PRECONDITION_FAILED, CONFLICT, NOT_FOUND).contains(refused.statusCode())) {
        return null;
      }
      throw explained(failure);
    }
  }

  private String upload(String key, byte[] bytes, Consumer<PutObjectRequest.Builder> condition) {
    String digest = md5(bytes);
    return client
        .putObject(
            request -> condition.accept(request.bucket(name).key(prefix + key).contentMD5(digest)),
            RequestBody.fromBytes(bytes))
        .eTag();
  }

  private static String md5(byte[] bytes) {
    try {
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(bytes));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Null if there is none. */
  @Nullable Document get(String key) throws IOException {
    try {
      ResponseBytes<GetObjectResponse> found =
          client.getObjectAsBytes(request -> request.bucket(name).key(prefix + key));
      return new Document(found.asByteArrayUnsafe(), found.response().eTag());
    } catch (NoSuchKeyException absent) {
      return null;
    } catch (SdkException failure) {
      throw explained(failure);
    }
  }

  /** An answer that does not announce its length may have been cut unnoticed. */
  byte[] get(String key, long offset, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      byte[] bytes =
          call(
              () ->
                  client
                      .getObjectAsBytes(
                          request -> request.bucket(name).key(prefix + key).range(range))
                      .asByteArrayUnsafe());
      if (bytes.length == length) {
        return bytes;
      }
    }
    throw new IOException("%s does not give the %s of %s".formatted(address, range, key));
  }

  /** All pages, in the order of the keys. */
  List<Listed> list(String folder) throws IOException {
    List<Listed> all = new ArrayList<>();
    for (String token = null; ; ) {
      ListObjectsV2Response page = page(folder, token);
      for (S3Object each : page.contents()) {
        all.add(
            new Listed(each.key().substring(prefix.length()), each.size(), each.lastModified()));
      }
      if (!page.isTruncated()) {
        return all;
      }
      token = page.nextContinuationToken();
    }
  }

  /** The library would take an empty body for a last page without objects. */
  private ListObjectsV2Response page(String folder, @Nullable String token) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      ListObjectsV2Response page =
          call(
              () ->
                  client.listObjectsV2(
                      request ->
                          request.bucket(name).prefix(prefix + folder).continuationToken(token)));
      if (page.isTruncated() != null
          && (!page.isTruncated() || page.nextContinuationToken() != null)) {
        return page;
      }
    }
    throw new IOException("%s gives no whole listing of %s".formatted(address, folder));
  }

  void delete(String key) throws IOException {
    call(() -> client.deleteObject(request -> request.bucket(name).key(prefix + key)));
  }

  private <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException failure) {
      throw explained(failure);
    }
  }

  private IOException explained(SdkException failure) {
    return new IOException(address + ": " + failure.getMessage(), failure);
  }

  @Override
  public String toString() {
    return address;
  }

  @Override
  public void close() {
    client.close();
  }
}
