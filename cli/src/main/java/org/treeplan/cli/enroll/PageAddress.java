package org.treeplan.cli.enroll;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.registry.Fingerprints;

/** The addresses at which a browser reaches the household's page, the most likely one first. */
record PageAddress(Endpoint apiAddress, List<Endpoint> endpoints) {
  /** Replaces a wildcard in {@code apiAddress} with this machine's private addresses. */
  static PageAddress find(Endpoint apiAddress) throws SocketException {
    if (!isWildcard(apiAddress)) {
      return new PageAddress(apiAddress, List.of(apiAddress));
    }
    List<NetworkInterface> devices = Collections.list(NetworkInterface.getNetworkInterfaces());
    // Physical devices are registered before container bridges and VPNs.
    devices.sort(Comparator.comparingInt(NetworkInterface::getIndex));
    var endpoints = new ArrayList<Endpoint>();
    for (NetworkInterface device : devices) {
      if (device.isUp()) {
        device
            .inetAddresses()
            .filter(InetAddress::isSiteLocalAddress)
            .forEach(
                address ->
                    endpoints.add(new Endpoint(address.getHostAddress(), apiAddress.port())));
      }
    }
    return new PageAddress(
        apiAddress,
        endpoints.isEmpty() ? List.of(Endpoint.createLoopback(apiAddress.port())) : endpoints);
  }

  static boolean isWildcard(Endpoint address) {
    return List.of("0.0.0.0", "::").contains(address.host());
  }

  List<String> listUrls(String fragment) {
    return endpoints.stream().map(endpoint -> endpoint.toHttpsUrl() + "/" + fragment).toList();
  }

  void printInstructions(PrintWriter output, Path configDirectory, String fragment)
      throws IOException {
    output.printf("Your page is at %s%n", String.join(" or ", listUrls(fragment)));
    if (CertificateAuthority.LOOPBACK_NAMES.contains(endpoints.get(0).host())) {
      output.printf(
          "Only this computer reaches that address. For a phone, %s.%n",
          isWildcard(apiAddress)
              ? "connect this computer to your home network; it has no private IPv4 address"
              : "set api_address in host.json to 0.0.0.0:"
                  + apiAddress.port()
                  + " and restart the host");
    }
    output.printf(
        "The browser warns about the certificate. Continue if its SHA-256 fingerprint is%n  %s%n",
        formatFingerprint(configDirectory));
  }

  private static String formatFingerprint(Path configDirectory) throws IOException {
    try {
      String hash =
          Fingerprints.hashBytes(Credentials.read(configDirectory).certificate().getEncoded());
      return HexFormat.ofDelimiter(":").withUpperCase().formatHex(HexFormat.of().parseHex(hash));
    } catch (CertificateEncodingException e) {
      throw new IOException("the certificate in " + configDirectory + " cannot be encoded", e);
    }
  }
}
