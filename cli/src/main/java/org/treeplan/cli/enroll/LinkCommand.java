package org.treeplan.cli.enroll;

import com.google.zxing.WriterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "link",
    description = "At a home: print a link and a QR code that sign in to the household's page.")
final class LinkCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "The host's configuration directory.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where a phone reaches the host (default: from api_address in host.json).")
  private @Nullable Endpoint address;

  @Override
  public Integer call() throws IOException, WriterException {
    HostConfig config = HostConfig.read(configDirectory);
    String fragment =
        "#token=" + URLEncoder.encode(config.choosePageToken(), StandardCharsets.UTF_8);
    PageAddress page = PageAddress.find(Objects.requireNonNullElse(address, config.apiAddress()));
    PrintWriter output = spec.commandLine().getOut();
    if (spec.commandLine().getColorScheme().ansi().enabled()) {
      QrCode.printCode(output, page.listUrls(fragment).get(0));
    }
    page.printInstructions(output, configDirectory, fragment);
    output.println("Keep the link private: it reads and changes your plans.");
    return 0;
  }
}
