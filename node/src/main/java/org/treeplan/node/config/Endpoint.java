package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.treeplan.core.validation.Arguments;

/**
 * A DNS name or IP address with a TCP port, written as {@code host:port} or {@code [ipv6]:port}.
 */
public record Endpoint(String host, int port) {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int MAX_PORT = 65535;
  private static final Pattern SYNTAX =
      Pattern.compile("(?:([\\w.-]{1,253})|\\[([\\p{XDigit}:.]{2,45})]):(\\d{1,5})");

  public Endpoint {
    Arguments.requireRange("port of " + host, port, 1, MAX_PORT);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Endpoint parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address is '" + text + "', expected host:port");
    }
    return new Endpoint(
        Objects.requireNonNullElse(matcher.group(1), matcher.group(2)),
        Integer.parseInt(matcher.group(3)));
  }

  /** Returns {@code portCount} consecutive ports from {@code host[:port]}. */
  public static List<Endpoint> parseRange(String text, int defaultPort, int portCount) {
    String address = text.strip();
    Endpoint first = parse(address.matches("[^:]*|.*]") ? address + ":" + defaultPort : address);
    return IntStream.range(0, portCount)
        .mapToObj(offset -> new Endpoint(first.host, first.port + offset))
        .toList();
  }

  public static Endpoint createLoopback(int port) {
    return new Endpoint(LOOPBACK, port);
  }

  /** Resolves the name anew, which may block. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /**
   * Returns the address to listen on: a loopback endpoint itself, otherwise all interfaces, because
   * the advertised name may belong to a router that forwards the port.
   */
  public InetSocketAddress toBindAddress() {
    return host.matches("localhost|127(\\.\\d+){3}|::1")
        ? toSocketAddress()
        : new InetSocketAddress(port);
  }

  /** Throws unless {@code host} is valid in a URL, which HTTPS and gRPC clients require. */
  public void requireUrlHost() {
    try {
      var unused = new URI(toHttpsUrl()).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "host is '"
              + host
              + "', expected an IP address or a DNS name of letters, digits, hyphens and dots",
          e);
    }
  }

  public String toHttpsUrl() {
    return "https://" + this;
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
