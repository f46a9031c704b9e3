package dev.understudy.runtime;

import dev.understudy.env.Rights;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Mutual TLS 1.3 under the cluster's own authority. A certificate's organizational unit names its
 * rights.
 *
 * @param accepting for listeners; it demands a certificate
 */
public record Tls(SslContext accepting, SslContext dialing) {
  static final List<Rights> ROLES = List.of(Rights.CLIENT, Rights.OPERATOR, Rights.SERVER);
  static final String AUTHORITY = "ca";

  /** Reads {@code ca.pem}, and for a client {@code client.pem} and {@code client.key}. */
  public static Tls load(Path directory, Rights role) {
    File authority = existing(directory.resolve(AUTHORITY + ".pem"));
    File certificate = existing(directory.resolve(nameOf(role) + ".pem"));
    File key = existing(directory.resolve(nameOf(role) + ".key"));
    try {
      return new Tls(
          SslContextBuilder.forServer(certificate, key)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols("TLSv1.3")
              .build(),
          // Nodes move between hosts, so a dialer checks the other side's role instead of its name.
          SslContextBuilder.forClient()
              .keyManager(certificate, key)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .protocols("TLSv1.3")
              .build());
    } catch (SSLException | IllegalArgumentException bad) {
      throw new SetupException(
          "cannot use the keys in " + directory + ": " + bad.getMessage(), bad);
    }
  }

  /** What the other side's verified certificate allows. */
  public static Rights rightsOf(SSLSession session) throws SSLPeerUnverifiedException {
    String subject = session.getPeerPrincipal().getName();
    try {
      for (Rdn part : new LdapName(subject).getRdns()) {
        for (Rights role : ROLES) {
          if (part.getType().equalsIgnoreCase("OU") && nameOf(role).equals(part.getValue())) {
            return role;
          }
        }
      }
    } catch (InvalidNameException bad) {
      throw new SSLPeerUnverifiedException("unreadable certificate subject: " + bad.getMessage());
    }
    throw new SSLPeerUnverifiedException(
        "the certificate of '" + subject + "' has no OU of client, operator or server");
  }

  static String nameOf(Rights role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private static File existing(Path file) {
    if (!Files.isReadable(file)) {
      throw new SetupException("cannot read " + file + " (`understudy keys DIR` makes the keys)");
    }
    return file.toFile();
  }
}
