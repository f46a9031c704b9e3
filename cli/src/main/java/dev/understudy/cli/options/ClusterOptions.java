package dev.understudy.cli.options;

import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Rights;
import dev.understudy.process.options.SecurityOptions;
import dev.understudy.runtime.Security;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "ADDRESS",
      description =
          "The cluster's id and managers, as ID@HOST:PORT,HOST:PORT,... Without ID@, whichever"
              + " cluster answers there.")
  private String address = "";

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Talk only to the cluster with this id, as `status` shows it.")
  private @Nullable String id;

  @Mixin private SecurityOptions security = new SecurityOptions();

  /** For another cluster, with the same keys. */
  public ClusterOptions at(String otherAddress) {
    ClusterOptions other = new ClusterOptions();
    other.address = otherAddress;
    other.security = security;
    return other;
  }

  /** The address without its id. */
  public ClusterAddress bareAddress() {
    return new ClusterAddress(0, managers());
  }

  public List<Address> managers() {
    List<Address> given = Address.parseAll(address);
    return new ClusterAddress(ClusterAddress.idOf(given, separateId()), given);
  }

  public Security security(Rights role) {
    return security.security(role);
  }

  public Operations operations() {
    return new Operations(managers(), separateId(), security(Rights.OPERATOR));
  }

  /** For managers that may have lost the id that the address has. */
  public Operations operationsAtBareAddress() {
    return new Operations(bareAddress(), separateId(), security(Rights.OPERATOR));
  }

  public ClientSettings clientSettings() {
    return id == null ? ClientSettings.DEFAULTS : ClientSettings.DEFAULTS.withCluster(id);
  }

  private long separateId() {
    return clientSettings().cluster();
  }
}
