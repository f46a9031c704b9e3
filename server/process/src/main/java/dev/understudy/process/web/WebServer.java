package dev.understudy.process.web;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.env.Timer;
import dev.understudy.runtime.Halt;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.net.Descriptors;
import dev.understudy.runtime.net.Ports;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * A read-only HTTP server on a loop of its own. Under TLS, all but its public paths are for
 * operators and servers only.
 */
public final class WebServer implements AutoCloseable {
  private static final Set<Rights> MAY_LOOK =
      Set.of(Rights.OPERATOR, Rights.SERVER, Rights.NODE, Rights.MANAGER);
  private static final int MAX_CONNECTIONS = 256;
  private static final long CONNECTION_SECONDS = 30;

  private final RealEnvironment loop;
  private final Security security;
  private final Site site;
  private final String ownHost;
  private final Descriptors descriptors = new Descriptors();

  /** Oldest first, each with its caller. */
  private final Map<Channel, InetAddress> connections = new LinkedHashMap<>();

  /** Answers GET requests. It must not block. */
  public interface Site {
    CompletableFuture<Response> get(String path, Map<String, List<String>> query);

    /** Whether a path needs no certificate. */
    default boolean isPublic(String path) {
      return false;
    }
  }

  private WebServer(String ownHost, Security security, Site site) {
    this.ownHost = ownHost;
    this.security = security;
    this.site = site;
    loop = RealEnvironment.start(RuntimeOptions.client("http", security, Halt::process));
  }

  public static WebServer start(Address address, Security security, Site site) {
    InetSocketAddress local = security.bindable(address);
    WebServer server = new WebServer(address.host(), security, site);
    var bound =
        new ServerBootstrap()
            .group(server.loop.eventLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    server.accept(channel);
                  }
                })
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      server.close();
      throw new SetupException(Ports.cannotListen(local, bound.cause()));
    }
    return server;
  }

  private void accept(EpollSocketChannel channel) {
    InetSocketAddress caller = channel.remoteAddress();
    if (caller == null || descriptors.isScarce(channel.fd().intValue(), connections.size() + 1)) {
      hangUp(channel);
      return;
    }
    if (connections.size() >= MAX_CONNECTIONS) {
      makeRoom();
    }
    connections.put(channel, caller.getAddress());
    Timer limit =
        loop.schedule(TimeUnit.SECONDS.toNanos(CONNECTION_SECONDS), () -> hangUp(channel));
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.remove(channel);
              limit.cancel();
            });
    Tls tls = security.tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.acceptAnyone(channel, () -> hangUp(channel)));
    }
    channel.pipeline().addLast(new HttpServerCodec(), new Exchange());
  }

  /** Closes the oldest connection of the host with the most, so that no crowd fails a probe. */
  private void makeRoom() {
    Map<InetAddress, Long> counts =
        connections.values().stream().collect(groupingBy(host -> host, counting()));
    Channel oldest =
        Collections.max(
                connections.entrySet(),
                comparingLong(each -> counts.getOrDefault(each.getValue(), 0L)))
            .getKey();
    connections.remove(oldest);
    hangUp(oldest);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
  private static void hangUp(Channel channel) {
    channel.close();
  }

  @Override
  public void close() {
    loop.close();
  }

  /** One request and its answer, after which the connection closes. */
  private final class Exchange extends SimpleChannelInboundHandler<Object> {
    private boolean asked;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request && !asked) {
        asked = true;
        var unused =
            answer(context, request)
                .exceptionally(failure -> Response.text(500, String.valueOf(failure.getMessage())))
                .thenAccept(response -> send(context, response));
      }
    }

    private CompletableFuture<Response> answer(ChannelHandlerContext context, HttpRequest request) {
      if (request.decoderResult().isFailure()) {
        return refuse(400, "malformed request");
      }
      if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
        return refuse(405, "this server is read-only");
      }
      if (security.tls() == null && !security.insecure() && !namesThisMachine(request)) {
        return refuse(
            421, "use localhost or an IP address in the URL, or give --tls or --insecure");
      }
      try {
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        return site.isPublic(uri.path()) || mayLook(context.pipeline().get(SslHandler.class))
            ? site.get(uri.path(), uri.parameters())
            : refuse(403, "this needs an operator's certificate");
      } catch (IllegalArgumentException bad) {
        return refuse(400, String.valueOf(bad.getMessage()));
      }
    }

    /** Any web page could point a name of its own at loopback, and read through the browser. */
    private boolean namesThisMachine(HttpRequest request) {
      String host = request.headers().get(HttpHeaderNames.HOST, ownHost).replaceFirst(":\\d*$", "");
      return host.equalsIgnoreCase(ownHost)
          || host.equalsIgnoreCase("localhost")
          || NetUtil.createByteArrayFromIpAddressString(host) != null;
    }

    private static boolean mayLook(@Nullable SslHandler tls) {
      try {
        return tls == null || MAY_LOOK.contains(Tls.identityOf(tls.engine().getSession()).rights());
      } catch (SSLPeerUnverifiedException anonymous) {
        return false;
      }
    }

    private CompletableFuture<Response> refuse(int status, String reason) {
      return CompletableFuture.completedFuture(Response.text(status, reason));
    }

    private void send(ChannelHandlerContext context, Response response) {
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      FullHttpResponse http =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.valueOf(response.status()),
              Unpooled.wrappedBuffer(body));
      http.headers()
          .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
          .set(HttpHeaderNames.ALLOW, "GET, HEAD")
          .set(HttpHeaderNames.CONNECTION, "close")
          .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
          .set(
              HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
          .set("x-content-type-options", "nosniff");
      context.writeAndFlush(http).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      hangUp(context.channel());
    }
  }
}
