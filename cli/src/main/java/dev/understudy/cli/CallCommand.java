package dev.understudy.cli;

import dev.understudy.api.ServiceException;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.client.ClientSettings;
import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.env.Rights;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.support.Json;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

@Command(
    name = "call",
    description = {
      "Calls a method of the hosted service, and prints its result as JSON.",
      "Without a method it lists them. The cluster describes its service, so --service is optional."
    })
final class CallCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options = new ClusterOptions();
  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "A request id from --new-id, or a UUIDv7. However often it is used, the write applies once.")
  private @Nullable String id;

  @Option(names = "--new-id", description = "Print a fresh request id, and call nothing.")
  private boolean newId;

  @Option(names = "--json", description = "Also print an id, or a failure, as JSON.")
  private boolean json;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying. Default: ${DEFAULT-VALUE}.")
  private double timeoutSeconds = 30;

  @Parameters(
      paramLabel = "METHOD ARG",
      description =
          "Strings as they are, bytes in Base64, and records, lists and maps in JSON."
              + " Put -- before an argument that starts with a dash.")
  private List<String> words = new ArrayList<>();

  private boolean printedFailure;

  /** Help would exit with 0, and a script would take the call for done. */
  static void refuseHelpAmongArguments(ParseResult parsed) {
    if (!parsed.matchedPositionals().isEmpty()
        && (parsed.isUsageHelpRequested() || parsed.isVersionHelpRequested())) {
      throw new ParameterException(
          parsed.commandSpec().commandLine(),
          "nothing was called: --help and --version take no method. Put -- before an argument that starts with a dash");
    }
  }

  /** Whether it has printed a failure with the call's outcome. */
  boolean hasPrintedFailure() {
    return printedFailure;
  }

  @Override
  public Integer call() {
    if (newId && (id != null || !words.isEmpty())) {
      throw new IllegalArgumentException(
          "--new-id only prints an id; pass that to a call with --id");
    }
    RequestId given = id == null ? null : RequestId.parse(id.strip());
    ClientSettings settings =
        options
            .clientSettings()
            .withLoadAllRoutes(false)
            .withTimeoutNanos((long) (timeoutSeconds * 1e9));
    try (Connection cluster =
        Connection.connect(options.managers(), options.security(Rights.CLIENT), settings)) {
      if (!service.isInbox()) {
        service.bind().contracts().forEach(each -> cluster.service(each.type()));
      }
      if (newId) {
        String fresh = cluster.newId().toString();
        System.out.println(json ? Json.line(Map.of("id", fresh)) : fresh);
      } else {
        System.out.println(Json.line(invoke(cluster, given)));
      }
      return 0;
    } catch (ServiceException thrown) {
      throw failure("ok", "the service threw " + thrown.getMessage());
    } catch (CallFailedException failed) {
      throw failure(failed);
    }
  }

  private @Nullable Object invoke(Connection cluster, @Nullable RequestId given) {
    Schema schema = cluster.schema();
    if (words.isEmpty()) {
      StringBuilder text = new StringBuilder("name a method of " + schema.names() + ":");
      schema.methods().forEach(method -> text.append("\n  ").append(method));
      throw new IllegalArgumentException(text.toString());
    }
    Signature method = schema.method(words.get(0));
    byte[] command = method.encodeText(words.subList(1, words.size()));
    try {
      byte[] result = cluster.call(method, command, given).join();
      return (method.knowsAllOf(result) ? method : latest(cluster, method, command, result))
          .plainResult(result);
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof CallFailedException cause ? cause : failed;
    }
  }

  /** The schema may have come from a manager that has not heard of a new version. */
  private Signature latest(Connection cluster, Signature method, byte[] command, byte[] result) {
    Schema fresh = cluster.freshSchema().orElse(null);
    if (fresh != null) {
      return Objects.requireNonNullElse(fresh.counterpart(method), method);
    }
    return cluster
        .askPrimaryAbout(method, method.key(command), result)
        .join()
        .orElseThrow(
            () ->
                failure(
                    "unknown",
                    "the call ran, but its result has new parts, and no manager answers that could tell of a new version"));
  }

  private Failure failure(CallFailedException failed) {
    String outcome = failed.outcome() == Outcome.REFUSED ? "refused" : "unknown";
    return failure(outcome, String.valueOf(failed.getMessage()));
  }

  private Failure failure(String outcome, String text) {
    if (json) {
      printedFailure = true;
      System.out.println(Json.line(new TreeMap<>(Map.of("outcome", outcome, "error", text))));
    }
    return new Failure(text);
  }
}
