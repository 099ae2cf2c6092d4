package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.directory.Quota;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "quota",
        header = "Limit the size and number of some shares, or how fast an identity may commit.",
        subcommands = {QuotaCommand.Set.class, QuotaCommand.ListAll.class, QuotaCommand.Drop.class})
public final class QuotaCommand {
    /** What a quota is on. */
    static final class Target {
        @Parameters(arity = "0..1", paramLabel = "PATTERN", description = "The shares, such as 'scratch/*'.")
        private @Nullable String shares;

        @Option(
                names = "--subject",
                paramLabel = "PATTERN",
                description =
                        "In place of shares, the subject of a token. Each that matches a * has the rates to itself.")
        private @Nullable String subject;

        Quota limitedTo(long bytesEach, long shareCount, long commitsPerSecond, long bytesPerSecond) {
            if ((shares == null) == (subject == null)) {
                throw new IllegalArgumentException("Name either a pattern of shares, or a --subject.");
            }
            return new Quota(
                    Objects.requireNonNullElse(shares, subject),
                    subject != null,
                    bytesEach,
                    shareCount,
                    commitsPerSecond,
                    bytesPerSecond);
        }
    }

    static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return Sizes.parse(text);
        }
    }

    static final class SizePerSecond implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return Sizes.parse(text.replaceFirst("/s$", ""));
        }
    }

    static final class Count implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.matches("[1-9]\\d{0,11}(/s)?")) {
                throw new TypeConversionException("'" + text + "' is not a whole number above 0");
            }
            return Long.valueOf(text.replace("/s", ""));
        }
    }

    @Command(
            name = "set",
            header = "Set a quota, in place of all limits that the same pattern had.",
            description = "Nothing is deleted from shares that are beyond it, but they grow no further.",
            showDefaultValues = false)
    static final class Set extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Mixin
        private final Target target = new Target();

        @Option(
                names = "--each",
                paramLabel = "SIZE",
                converter = Size.class,
                description = "The size of each share, as 'hawser top' shows it, such as 50m.")
        private long bytesEach;

        @Option(names = "--shares", paramLabel = "N", converter = Count.class, description = "The number of shares.")
        private long shares;

        @Option(
                names = "--commits",
                paramLabel = "N/s",
                converter = Count.class,
                description = "The subject's commits a second at each gateway, reruns included.")
        private long commitsPerSecond;

        @Option(
                names = "--bytes",
                paramLabel = "SIZE/s",
                converter = SizePerSecond.class,
                description = "Their size, such as 5m/s.")
        private long bytesPerSecond;

        @Override
        public Integer call() {
            Quota quota = target.limitedTo(bytesEach, shares, commitsPerSecond, bytesPerSecond);
            try (var operator = new Operator(cluster)) {
                out().println("Ordered: " + operator.order("set-quota", quota) + ".");
            }
            return 0;
        }
    }

    @Command(name = "list", header = "List the quotas.")
    static final class ListAll extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Override
        public Integer call() {
            try (var operator = new Operator(cluster)) {
                List<Quota> quotas = operator.quotas().all();
                var table = new Table("ON", "PATTERN", "EACH", "SHARES", "COMMITS", "BYTES");
                quotas.forEach(quota -> table.add(
                        quota.isOfSubjects() ? "subject" : "shares",
                        quota.pattern(),
                        quota.bytesEach() == 0 ? "-" : Sizes.format(quota.bytesEach()),
                        quota.shares() == 0 ? "-" : quota.shares(),
                        quota.commitsPerSecond() == 0 ? "-" : quota.commitsPerSecond() + "/s",
                        quota.bytesPerSecond() == 0 ? "-" : Sizes.format(quota.bytesPerSecond()) + "/s"));
                out().println(
                                quotas.isEmpty()
                                        ? "There are no quotas."
                                        : table.toString().strip());
            }
            return 0;
        }
    }

    @Command(name = "drop", header = "Remove a quota.")
    static final class Drop extends PrintingCommand {
        @Mixin
        private final ConnectOptions cluster = new ConnectOptions();

        @Mixin
        private final Target target = new Target();

        @Override
        public Integer call() {
            Quota named = target.limitedTo(0, 0, 0, 0);
            try (var operator = new Operator(cluster)) {
                out().println("Ordered: " + operator.order("drop-quota", named) + ".");
            }
            return 0;
        }
    }
}
