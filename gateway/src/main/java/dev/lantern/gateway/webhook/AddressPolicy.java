package dev.lantern.gateway.webhook;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Where webhooks may go. Outside a sandbox, a merchant must not reach Lantern's own networks. */
public enum AddressPolicy {
  /** HTTPS to public addresses. */
  PUBLIC_ONLY,
  /** HTTP or HTTPS to any address. */
  UNRESTRICTED;

  private static final IpSubnetFilterRule GLOBAL_IPV6 = parseSubnet("2000::/3");

  /** The special-purpose ranges, including those that tunnel to an IPv4 address. */
  private static final List<IpSubnetFilterRule> NON_PUBLIC_SUBNETS =
      Stream.of(
              "0.0.0.0/8",
              "10.0.0.0/8",
              "100.64.0.0/10",
              "127.0.0.0/8",
              "169.254.0.0/16",
              "172.16.0.0/12",
              "192.0.0.0/24",
              "192.0.2.0/24",
              "192.88.99.0/24",
              "192.168.0.0/16",
              "198.18.0.0/15",
              "198.51.100.0/24",
              "203.0.113.0/24",
              "224.0.0.0/3",
              "2001::/23",
              "2001:db8::/32",
              "2002::/16")
          .map(AddressPolicy::parseSubnet)
          .toList();

  public static AddressPolicy ofMode(boolean isLiveMode) {
    return isLiveMode ? PUBLIC_ONLY : UNRESTRICTED;
  }

  /** Returns why {@code url} is refused, judging by its text alone. */
  public Optional<String> findRefusal(String url) {
    WebhookUrl uri;
    try {
      uri = WebhookUrl.parseUrl(url);
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
    boolean isPlainHttp = this == UNRESTRICTED && "http".equalsIgnoreCase(uri.scheme());
    if (!isPlainHttp && !uri.isSecure()) {
      return Optional.of("it must start with https://");
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(uri.host());
    boolean isLocalName = ("." + uri.host().toLowerCase(Locale.ROOT)).endsWith(".localhost");
    return (literal != null && !isAllowed(literal)) || (isLocalName && this == PUBLIC_ONLY)
        ? Optional.of("its host must be a public address")
        : Optional.empty();
  }

  /** The sender checks the very address that it connects to, so DNS cannot change it afterwards. */
  boolean isAllowed(InetAddress address) {
    InetSocketAddress socketAddress = new InetSocketAddress(address, 0);
    return this == UNRESTRICTED
        || ((address instanceof Inet4Address || GLOBAL_IPV6.matches(socketAddress))
            && NON_PUBLIC_SUBNETS.stream().noneMatch(subnet -> subnet.matches(socketAddress)));
  }

  private static IpSubnetFilterRule parseSubnet(String cidr) {
    return new IpSubnetFilterRule(cidr, IpFilterRuleType.REJECT);
  }
}
