package dev.hawser.cli.admin;

import dev.hawser.UnavailableException;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Top;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        header = "Show who has committed most in the last minute, which shares grow, and who loses to whom.",
        description = "In a terminal it refreshes until it is interrupted. Elsewhere it prints once.")
public final class TopCommand extends PrintingCommand {
    private static final Duration REFRESH = Duration.ofSeconds(2);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Option(names = "--once", description = "Print once, even in a terminal.")
    private boolean once;

    @Option(names = "--json", description = "Print JSON, once.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException {
        try (var operator = new Operator(cluster)) {
            if (json || once || !Ansi.AUTO.enabled()) {
                Top top = operator.top();
                out().print(json ? Json.write(top) + "\n" : textOf(top));
                out().flush();
                return 0;
            }
            while (true) {
                out().print(CLEAR_SCREEN + screenOf(operator));
                // This flushes the screen, too.
                if (out().checkError()) {
                    return 1;
                }
                Thread.sleep(REFRESH.toMillis());
            }
        }
    }

    private static String screenOf(Operator operator) {
        try {
            return textOf(operator.top());
        } catch (UnavailableException outage) {
            return "Still trying: " + outage.getMessage() + "\n";
        }
    }

    static String textOf(Top top) {
        var senders = new Table("IDENTITY", "LABEL", "COMMITS", "SENT", "DENIALS");
        top.senders()
                .forEach(sender -> senders.add(
                        nameOf(sender.identity()),
                        nameOf(sender.label()),
                        count(sender.commits()),
                        Sizes.format(sender.bytes()),
                        count(sender.denials())));
        var shares = new Table("SHARE", "GROUP", "SIZE", "GROWTH");
        top.shares()
                .forEach(share -> shares.add(
                        share.share(), share.group(), Sizes.format(share.bytes()), Sizes.format(share.growthBytes())));
        var keys = new Table("CONTENDED KEY", "SHARE", "LOSSES", "LOSERS", "WINNERS");
        top.contention()
                .forEach(key -> keys.add(
                        key.key(), key.share(), count(key.losses()), listOf(key.losers()), listOf(key.winners())));
        return "In the last minute: %s commits, of %s.%s%n"
                        .formatted(
                                count(top.senders().stream()
                                        .mapToLong(Top.Sender::commits)
                                        .sum()),
                                Sizes.format(top.senders().stream()
                                        .mapToLong(Top.Sender::bytes)
                                        .sum()),
                                top.uncounted().isEmpty() ? "" : " Servers " + top.uncounted() + " are not counted.")
                + senders
                + shares
                + keys;
    }

    private static String listOf(List<Top.Rival> rivals) {
        return rivals.isEmpty()
                ? "-"
                : rivals.stream()
                        .map(rival -> "%s%s (%s)"
                                .formatted(
                                        nameOf(rival.identity()),
                                        Objects.equals(rival.label(), "") ? "" : " " + nameOf(rival.label()),
                                        count(rival.count())))
                        .collect(Collectors.joining(", "));
    }

    private static String nameOf(@Nullable String name) {
        return name == null ? "(others)" : name.isEmpty() ? "-" : name;
    }

    private static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }
}
