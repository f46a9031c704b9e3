package dev.understudy.runtime;

import dev.understudy.env.Rights;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 under the cluster's own authority. A certificate's organizational unit names its
 * rights. New connections use the files as they were a second or two ago.
 */
public final class Tls {
  static final List<Rights> ROLES =
      List.of(Rights.CLIENT, Rights.OPERATOR, Rights.SERVER, Rights.GATEWAY);
  static final String AUTHORITY = "ca";

  private static final Logger LOG = LoggerFactory.getLogger("tls");
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration REMIND_EVERY = Duration.ofHours(1);

  private final Path directory;
  private final String role;
  private volatile Credentials current;
  private Credentials.Pem inUse;
  private final Map<String, Instant> warned = new HashMap<>();

  private Tls(Path directory, String role) {
    this.directory = directory;
    this.role = role;
    inUse = Credentials.Pem.read(directory, role);
    current = Credentials.of(inUse);
  }

  /**
   * Reads {@code ca.pem}, and for a client {@code client.pem} and {@code client.key}.
   *
   * @throws SetupException if they are not a usable set, or the role's certificate has expired
   */
  public static Tls load(Path directory, Rights role) {
    Tls tls = new Tls(directory, nameOf(role));
    tls.warnOfExpiry();
    WeakReference<Tls> watched = new WeakReference<>(tls);
    OwnThreads.factory("tls-keys").newThread(() -> watch(watched)).start();
    return tls;
  }

  /** For listeners; it demands a certificate. */
  public SslContext accepting() {
    return current.accepting;
  }

  /** For a listener that has something for callers without a certificate too. */
  public SslContext acceptingAnyone() {
    return current.acceptingAnyone;
  }

  public SslContext dialing() {
    return current.dialing;
  }

  /** The same for the JDK's own sockets and HTTP client. */
  public SSLContext dialingWithJdk() throws SSLException {
    return ((JdkSslContext) current.dialer().sslProvider(SslProvider.JDK).build()).context();
  }

  /** When the certificates in use expire, by their file's name. */
  public Map<String, Instant> expiries() {
    Credentials now = current;
    return Map.of(role + ".pem", now.own.end(), AUTHORITY + ".pem", now.authority.end());
  }

  /** A blocked read of the files must hold up no loop, so they have a thread of their own. */
  private static void watch(WeakReference<Tls> watched) {
    do {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    } while (look(watched.get()));
  }

  private static boolean look(@Nullable Tls tls) {
    if (tls != null) {
      tls.reload();
      tls.warnOfExpiry();
    }
    return tls != null;
  }

  private void reload() {
    try {
      Credentials.Pem found = Credentials.Pem.read(directory, role);
      if (!found.isSameAs(inUse)) {
        current = Credentials.of(found);
        inUse = found;
        LOG.info("new connections use the new keys in {}", directory);
      }
    } catch (SetupException unusable) {
      warn("the earlier keys stay in use: " + unusable.getMessage());
    }
  }

  private void warnOfExpiry() {
    Instant now = Instant.now();
    for (Credentials.Term term : List.of(current.own, current.authority)) {
      if (term.isEnding(now)) {
        warn((term.isOver(now) ? "ALARM: " : "") + term.describe(now) + ": renew it");
      }
    }
  }

  private void warn(String message) {
    Instant now = Instant.now();
    warned.values().removeIf(when -> when.plus(REMIND_EVERY).isBefore(now));
    if (warned.putIfAbsent(message, now) == null) {
      LOG.warn(message);
    }
  }

  /** Why a connection failed, in terms of what to mend. */
  String explain(Throwable failure) {
    Instant now = Instant.now();
    if (current.own.isOver(now)) {
      return current.own.describe(now);
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException) {
        return "the other side's certificate has expired (" + cause.getMessage() + ")";
      } else if (cause instanceof CertificateNotYetValidException) {
        return "the other side's certificate is not valid yet: check both clocks";
      }
    }
    return failure instanceof SSLPeerUnverifiedException
        ? String.valueOf(failure.getMessage())
        : "the other side went away, lacks --tls, or has keys made apart (" + failure + ")";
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
        "the certificate of '" + subject + "' has no OU of client, gateway, operator or server");
  }

  static String nameOf(Rights role) {
    return role.name().toLowerCase(Locale.ROOT);
  }
}
