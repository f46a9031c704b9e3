package dev.understudy.runtime;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.tls.CertificateSubjects;
import dev.understudy.runtime.tls.Credentials;
import dev.understudy.runtime.tls.TlsGate;
import dev.understudy.runtime.tls.TlsMemory;
import dev.understudy.runtime.tls.TrustedPeers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 under the cluster's own authority. A certificate's {@linkplain CertificateSubjects
 * subject} names its holder. New connections use the files as they were a second or two ago, and
 * open ones end when the other side's authority is no longer among them.
 */
public final class Tls {
  public static final String AUTHORITY = "ca";

  private static final Logger LOG = LoggerFactory.getLogger("tls");
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final long USUAL_HANDSHAKE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Duration REMIND_EVERY = Duration.ofHours(1);

  /** A loop that signed for thousands of new connections would answer nobody for seconds. */
  private static final Executor SIGNATURES =
      OwnThreads.onDemand(
          "tls-handshakes", Math.min(4, Runtime.getRuntime().availableProcessors()));

  private static final TlsMemory MEMORY = new TlsMemory(Runtime.getRuntime().maxMemory() / 10);

  private final TlsMemory memory;
  private final Path directory;
  private final Identity holder;
  private volatile Credentials current;
  private Credentials.Pem inUse;

  /** What a new pair is compared with. Authorities that were taken alone must not lower the bar. */
  private Credentials lastWholeSet;

  private boolean warnedOfSharing;
  private final TrustedPeers peers = new TrustedPeers();
  private final Map<String, Instant> warned = new HashMap<>();

  private enum Side {
    LISTENER,
    OPEN_LISTENER,
    DIALER
  }

  Tls(Path directory, Identity holder, TlsMemory memory) {
    this.memory = memory;
    this.directory = directory;
    this.holder = holder;
    inUse = readFiles();
    lastWholeSet = Credentials.of(inUse);
    current = lastWholeSet;
  }

  /**
   * Reads {@code ca.pem}, and for a client {@code client.pem} and {@code client.key}.
   *
   * @throws SetupException if they are not a usable set, or the role's certificate has expired
   */
  public static Tls load(Path directory, Rights role) {
    return load(directory, Identity.any(role));
  }

  /**
   * A node, manager or gateway uses the server's pair for as long as it has none of its own.
   * Earlier keys have no other, and their authority cannot issue one any more.
   */
  public static Tls load(Path directory, Identity holder) {
    Tls tls = new Tls(directory, holder, MEMORY);
    tls.warnOfExpiry();
    WeakReference<Tls> watched = new WeakReference<>(tls);
    OwnThreads.factory("tls-keys").newThread(() -> watch(watched)).start();
    return tls;
  }

  /**
   * The first handler for an accepted channel. It demands a certificate.
   *
   * @param onDistrust runs on the channel's loop if the other side's authority leaves {@code
   *     ca.pem}, and must end the connection
   */
  public ChannelHandler accept(Channel channel, Runnable onDistrust) {
    return handlers(channel, Side.LISTENER, USUAL_HANDSHAKE_NANOS, onDistrust);
  }

  /**
   * As {@link #accept}, for a listener that has something for callers without a certificate too.
   */
  public ChannelHandler acceptAnyone(Channel channel, Runnable onDistrust) {
    return handlers(channel, Side.OPEN_LISTENER, USUAL_HANDSHAKE_NANOS, onDistrust);
  }

  /** As {@link #accept}, for either end, and with that much time for the handshake. */
  public ChannelHandler connect(
      Channel channel, boolean dialed, long handshakeNanos, Runnable onDistrust) {
    return handlers(channel, dialed ? Side.DIALER : Side.LISTENER, handshakeNanos, onDistrust);
  }

  private ChannelHandler handlers(
      Channel channel, Side side, long handshakeNanos, Runnable onDistrust) {
    Credentials keys = current;
    SslContext context =
        switch (side) {
          case LISTENER -> keys.accepting;
          case OPEN_LISTENER -> keys.acceptingAnyone;
          case DIALER -> keys.dialing;
        };
    SslHandler handler = context.newHandler(channel.alloc(), SIGNATURES);
    handler.setHandshakeTimeout(handshakeNanos, TimeUnit.NANOSECONDS);
    TlsMemory.Meter meter = side == Side.DIALER ? null : memory.meter(handler);
    Predicate<List<Certificate>> admission =
        chain -> {
          if (chain.isEmpty()) {
            return side == Side.OPEN_LISTENER;
          }
          boolean admitted = peers.admit(channel, chain, keys, current, onDistrust);
          if (admitted && meter != null) {
            meter.onTrusted(channel.pipeline().context(meter));
          }
          return admitted;
        };
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel same) {
        same.pipeline().addFirst(handler, new TlsGate(handler, admission));
        if (meter != null) {
          same.pipeline().addFirst(meter);
        }
      }
    };
  }

  /** For dialing with the JDK's own sockets and HTTP client. */
  public SSLContext dialingWithJdk() throws SSLException {
    return ((JdkSslContext) current.dialer().sslProvider(SslProvider.JDK).build()).context();
  }

  /** When the certificates in use expire, by their file's name. */
  public Map<String, Instant> expiries() {
    Credentials now = current;
    return Map.of(
        now.own.file().getFileName().toString(),
        now.own.end(),
        AUTHORITY + ".pem",
        now.authority.end());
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
      tls.peers.review(tls.current);
      tls.warnOfExpiry();
    }
    return tls != null;
  }

  private Credentials.Pem readFiles() {
    String own = fileOf(holder);
    String shared = fileOf(Identity.any(Rights.SERVER));
    if ((holder.rights().namesItsHolder() || holder.rights() == Rights.GATEWAY)
        && Files.notExists(directory.resolve(own + ".pem"))
        && Files.exists(directory.resolve(shared + ".pem"))) {
      if (!warnedOfSharing) {
        warnedOfSharing = true;
        LOG.warn(
            "{} has no {}.pem, so this process uses the server's keys, which pass for any node or"
                + " manager",
            directory,
            own);
      }
      return Credentials.Pem.read(directory, shared);
    }
    return Credentials.Pem.read(directory, own);
  }

  private void reload() {
    try {
      Credentials.Pem found = readFiles();
      if (!found.isSameAs(inUse)) {
        Credentials renewed = Credentials.of(found);
        renewed.requireFitToReplace(lastWholeSet, holder);
        lastWholeSet = renewed;
        current = renewed;
        inUse = found;
        LOG.info("new connections use the new keys in {}", directory);
      }
    } catch (SetupException unusable) {
      warn("the earlier keys stay in use: " + unusable.getMessage());
      reloadAuthorities();
    }
  }

  /** A bad pair must neither keep an old authority trusted, nor shut out a new one's holders. */
  private void reloadAuthorities() {
    try {
      Credentials.Pem found = inUse.withLatestAuthority();
      if (!found.isSameAs(inUse)) {
        current = Credentials.evenIfExpired(found);
        inUse = found;
        LOG.info("new connections use the new authorities in {}, with the earlier pair", directory);
      }
    } catch (SetupException unusable) {
      warn("the earlier authorities stay in use: " + unusable.getMessage());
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
  public String explain(Throwable failure) {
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

  /** Who the other side's verified certificate says it is. */
  public static Identity identityOf(SSLSession session) throws SSLPeerUnverifiedException {
    return CertificateSubjects.read(session.getPeerPrincipal().getName());
  }

  /** The name of its two files, without their endings. */
  public static String fileOf(Identity holder) {
    return holder.toString().replace(':', '-');
  }
}
