package dev.hawser.cli.setup;

import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.launch.TrialSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "security",
        header = "Make certificates and tokens for a trial.",
        subcommands = {SecurityCommand.Init.class, SecurityCommand.Token.class})
public final class SecurityCommand {
    private static final String DEFAULT_FOLDER = ".hawser/security";

    private SecurityCommand() {}

    @Command(
            name = "init",
            header = "Make an authority, a certificate for the servers, a token signer and an admin token.")
    static final class Init extends PrintingCommand {
        @Option(names = "--folder", paramLabel = "FOLDER", description = "Where the files go.")
        private Path folder = Path.of(DEFAULT_FOLDER);

        @Option(
                names = "--hosts",
                paramLabel = "HOST",
                split = ",",
                description = "The names and addresses at which clients reach the servers, besides loopback.")
        private @Nullable List<String> hosts;

        @Option(
                names = "--audience",
                paramLabel = "TEXT",
                description =
                        "The 'token-audience' of a cluster that exists, for which this makes a new key. Otherwise one is drawn.")
        private @Nullable String audience;

        @Override
        public Integer call() {
            var security = TrialSecurity.create(
                    folder,
                    Objects.requireNonNullElse(hosts, List.of()),
                    Objects.requireNonNullElseGet(audience, TrialSecurity::drawAudience));
            out().printf("Give each server these files, and add to its configuration:%n%n[security]%n");
            security.serverSettings()
                    .forEach((key, file) -> out().printf("%s = '%s'%n", key.substring(key.indexOf('.') + 1), file));
            out().printf(
                            "%nConnect with --trust %s --token-file %s%n",
                            security.authority(), security.adminTokenFile());
            out().printf("Make more tokens with 'hawser security token --folder %s NAME GRANT...'.%n", folder);
            return 0;
        }
    }

    @Command(
            name = "token",
            header = "Sign a token, and print it.",
            footer = "%nExample: hawser security token crane-7 'write:yard/*' 'read:*' > crane-7.token")
    static final class Token extends PrintingCommand {
        @Option(names = "--folder", paramLabel = "FOLDER", description = "The folder that 'security init' filled.")
        private Path folder = Path.of(DEFAULT_FOLDER);

        @Option(names = "--minutes", paramLabel = "N", description = "How long the token lasts.")
        private int minutes = 24 * 60;

        @Option(names = "--issuer", paramLabel = "TEXT", description = "The servers' 'token-issuer', if they have one.")
        private @Nullable String issuer;

        @Parameters(index = "0", paramLabel = "NAME", description = "Whom the token is for.")
        private @Nullable String subject;

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "GRANT",
                description = "read:, write: or admin:, then a pattern of share names in which * stands for anything.")
        private String @Nullable [] grants;

        @Override
        public Integer call() {
            out().println(new TrialSecurity(folder)
                    .tokenFrom(
                            issuer,
                            Objects.requireNonNull(subject),
                            Duration.ofMinutes(minutes),
                            Objects.requireNonNull(grants)));
            return 0;
        }
    }
}
