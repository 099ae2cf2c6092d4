package dev.hawser.cli;

import dev.hawser.CommittedNotInViewException;
import dev.hawser.HawserException;
import dev.hawser.cli.admin.ColocateCommand;
import dev.hawser.cli.admin.ConsumersCommand;
import dev.hawser.cli.admin.DrainCommand;
import dev.hawser.cli.admin.ForceRejoinCommand;
import dev.hawser.cli.admin.GrowCommand;
import dev.hawser.cli.admin.IndexCommand;
import dev.hawser.cli.admin.KeepersCommand;
import dev.hawser.cli.admin.MergeCommand;
import dev.hawser.cli.admin.MoveCommand;
import dev.hawser.cli.admin.QuotaCommand;
import dev.hawser.cli.admin.ReadOnlyCommand;
import dev.hawser.cli.admin.RemoveCommand;
import dev.hawser.cli.admin.RevokeCommand;
import dev.hawser.cli.admin.StatusCommand;
import dev.hawser.cli.admin.TopCommand;
import dev.hawser.cli.backup.BackupCommand;
import dev.hawser.cli.backup.RestoreCommand;
import dev.hawser.cli.common.StandardOutput;
import dev.hawser.cli.data.ChangesCommand;
import dev.hawser.cli.data.DeleteCommand;
import dev.hawser.cli.data.GetCommand;
import dev.hawser.cli.data.HistoryCommand;
import dev.hawser.cli.data.ResolveCommand;
import dev.hawser.cli.data.WatchCommand;
import dev.hawser.cli.recover.RecoverCommand;
import dev.hawser.cli.setup.CheckRolloutCommand;
import dev.hawser.cli.setup.ClusterCommand;
import dev.hawser.cli.setup.InitCommand;
import dev.hawser.cli.setup.RollOutCommand;
import dev.hawser.cli.setup.SecurityCommand;
import dev.hawser.cli.setup.ServerCommand;
import dev.hawser.cli.transfer.ArchiveCommand;
import dev.hawser.cli.transfer.DiscardCommand;
import dev.hawser.cli.transfer.ExportCommand;
import dev.hawser.cli.transfer.ImportCommand;
import dev.hawser.cli.transfer.ReopenSharesCommand;
import dev.hawser.server.host.Logging;
import dev.hawser.server.host.ServerMain;
import dev.hawser.server.host.config.StartupException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The root of the command line. */
@Command(
        name = "hawser",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpWidth = 110,
        scope = ScopeType.INHERIT,
        versionProvider = HawserCommand.Version.class,
        synopsisSubcommandLabel = "COMMAND")
public final class HawserCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            ClusterCommand.class,
            InitCommand.class,
            ServerCommand.class,
            SecurityCommand.class,
            RevokeCommand.class,
            CheckRolloutCommand.class,
            RollOutCommand.class,
            StatusCommand.class,
            TopCommand.class,
            DrainCommand.class,
            RemoveCommand.class,
            GrowCommand.class,
            MergeCommand.class,
            KeepersCommand.class,
            MoveCommand.class,
            ColocateCommand.class,
            QuotaCommand.class,
            ReadOnlyCommand.class,
            ForceRejoinCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            ArchiveCommand.class,
            ReopenSharesCommand.class,
            DiscardCommand.class,
            RecoverCommand.class,
            GetCommand.class,
            WatchCommand.class,
            ChangesCommand.class,
            HistoryCommand.class,
            ConsumersCommand.class,
            IndexCommand.class,
            ResolveCommand.class,
            DeleteCommand.class);

    private HawserCommand() {}

    public static void main(String[] arguments) {
        runAndExit(arguments);
    }

    /** Runs the command line, with some subcommands beyond those of the server's distribution. */
    public static void runAndExit(String[] arguments, Class<?>... moreSubcommands) {
        Logging.configure("warn");
        CommandLine root = commandLineFor(arguments, moreSubcommands);
        root.setOut(new StandardOutput());
        System.exit(root.execute(arguments));
    }

    static CommandLine commandLine(Class<?>... moreSubcommands) {
        return commandLineFor(new String[0], moreSubcommands);
    }

    /** Describing all subcommands takes half a second, so if the arguments begin with the name of one, the others are left out. */
    static CommandLine commandLineFor(String[] arguments, Class<?>... moreSubcommands) {
        List<Class<?>> all =
                Stream.concat(SUBCOMMANDS.stream(), Stream.of(moreSubcommands)).toList();
        List<Class<?>> named = all.stream()
                .filter(each -> arguments.length > 0
                        && each.getAnnotation(Command.class).name().equals(arguments[0]))
                .limit(1)
                .toList();
        var root = new CommandLine(new HawserCommand());
        (named.isEmpty() ? all : named).forEach(root::addSubcommand);
        // Set here, as the subcommands would inherit them from the annotation.
        root.getCommandSpec()
                .usageMessage()
                .description("Live shared objects with optimistic, strictly serializable transactions.")
                .footer("%nTo try it: hawser cluster up, then hawser status. Every command has --help.");
        // A share's name may start with an @, which would otherwise name a file of further arguments.
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(HawserCommand::execute)
                .setParameterExceptionHandler((mistake, unused) -> explain(mistake))
                .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command));
    }

    private static int execute(CommandLine.ParseResult parsed) {
        CommandLine root = parsed.commandSpec().commandLine();
        for (String argument : parsed.originalArgs()) {
            // The JVM puts this character for bytes that its locale cannot decode.
            if (argument.contains("\uFFFD")) {
                throw new ParameterException(
                        root,
                        "The argument '%s' is not in the locale's encoding. For UTF-8, set LC_ALL=C.UTF-8."
                                .formatted(argument));
            }
        }
        int status = new CommandLine.RunLast().execute(parsed);
        if (root.getOut().checkError() && status != CommandLine.ExitCode.SOFTWARE) {
            root.getErr().println("hawser: Not all of the output could be written.");
            return CommandLine.ExitCode.SOFTWARE;
        }
        return status;
    }

    private static int explain(ParameterException mistake) {
        CommandLine command = mistake.getCommandLine();
        command.getErr().println(mistake.getMessage());
        boolean needsSubcommand = !(command.getCommand() instanceof Callable);
        if (!CommandLine.UnmatchedArgumentException.printSuggestions(mistake, command.getErr()) && needsSubcommand) {
            command.usage(command.getErr());
        } else {
            command.getErr()
                    .printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
        }
        return CommandLine.ExitCode.USAGE;
    }

    /** Prints the message alone of a failure that was worded for the user, and leaves the stack trace to any other. */
    private static int explain(Exception failure, CommandLine command) throws Exception {
        boolean worded = failure instanceof StartupException
                || failure instanceof HawserException
                || failure instanceof CommittedNotInViewException
                || failure instanceof IllegalArgumentException
                || failure instanceof IllegalStateException;
        if (!worded || failure.getMessage() == null || System.getenv("HAWSER_DEBUG") != null) {
            throw failure;
        }
        command.getErr().println("hawser: " + failure.getMessage());
        return failure instanceof StartupException startup
                ? ServerMain.exitStatusAfter(startup)
                : CommandLine.ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = HawserCommand.class.getPackage().getImplementationVersion();
            return new String[] {"Hawser " + Objects.toString(version, "(unpackaged)") + " on Java " + Runtime.version()
            };
        }
    }
}
