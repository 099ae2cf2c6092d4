package dev.hawser.cli.recover;

import dev.hawser.cli.admin.ReopenCommand;
import picocli.CommandLine.Command;

@Command(
        name = "recover",
        header = "Found a new cluster from the data folders of one that cannot go on.",
        description =
                "Stop the servers. Run 'seal' on each one that survives, 'build' once with all the files that those have written,"
                        + " and 'install' on every server, and then start them. Each step can be repeated. See 'Recovery' in docs/operations.md.",
        synopsisSubcommandLabel = "STEP",
        subcommands = {SealCommand.class, BuildCommand.class, InstallCommand.class, ReopenCommand.class})
public final class RecoverCommand {}
