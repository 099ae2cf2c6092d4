package dev.hawser.cli.recover;

import dev.hawser.TransactionId;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.recovery.LeftHistory;
import dev.hawser.server.recovery.Losses;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.server.store.safety.OfflineVotes.Unshared;
import java.util.List;

/** What a recovery keeps and what it may lose, for people. No list in it is cut short, as the operator has no other. */
record ReportText(Rebuild rebuild, LeftHistory left) {
    @Override
    public String toString() {
        Directory directory = rebuild.directory();
        Losses losses = rebuild.losses();
        var text = new StringBuilder("The folders of servers %s of cluster %s have %,d objects in %,d shares.%n"
                .formatted(
                        rebuild.sources(),
                        Directory.nameOf(directory.cluster()),
                        rebuild.objectCount(),
                        directory.shares().count()));
        if (losses.isEmpty()) {
            text.append("%s is lost. A sound majority of every group's voters is sealed.%n"
                    .formatted(left.isEmpty() ? "Nothing" : "No commit"));
            return text.append(describeHistory()).toString();
        }
        text.append("CONFIRMED COMMITS MAY BE LOST.%n".formatted());
        losses.groups().forEach(group -> text.append(describe(group)));
        if (losses.groupNumbers().contains(1)) {
            text.append(
                    "%nGroup 1 may also lack the feed's newest consumers, so for as long as the history lasts, each new consumer starts before the loss and is told of it.%n"
                            .formatted());
        }
        section(
                text,
                "These shares may lack commits, and stay closed until 'hawser recover reopen'",
                losses.shares().stream().map(ReportText::describeShare).toList());
        section(
                text,
                "These lack nothing, but may have the other parts of those commits, and are closed too",
                losses.partners().stream().map(ReportText::describeShare).toList());
        section(
                text,
                "These have lost their names",
                losses.nameless().stream().map(ShareEntry::name).toList());
        section(
                text,
                "These commits are torn, so that what they have moved may be in two places or in none",
                losses.torn().stream().map(ReportText::describeTorn).toList());
        section(
                text,
                "These transactions are dropped whole, and may have been confirmed",
                losses.dropped().stream().map(ReportText::idOf).toList());
        if (directory.layout().groupCount() > 1 && !losses.shares().isEmpty()) {
            text.append(
                    "%nOther commits of those shares may be torn too: if they are older than the logs, or their shares have moved since. No other share has a part of one.%n"
                            .formatted());
            text.append(
                    "The new cluster lists every commit that may be torn, with its id and its surviving changes, as far back as its history reaches:%n  hawser history --json --surviving --since cluster:%d --until cluster:%d '*'%n"
                            .formatted(rebuild.completeThrough(), rebuild.lastTime()));
        }
        return text.append(describeHistory()).toString();
    }

    private String describeHistory() {
        var text = new StringBuilder();
        section(
                text,
                "HISTORY IS LEFT BEHIND, so consumers and reads of the past may meet a gap",
                left.parts().stream().map(ReportText::describeLeft).toList());
        if (!left.unsealed().isEmpty()) {
            text.append(
                    "%nThe history is whole after cluster time %d. Servers %s are not sealed, and may have earlier history.%n"
                            .formatted(left.wholeAfter(), left.unsealed()));
        }
        return text.toString();
    }

    private static String describeLeft(LeftHistory.Part part) {
        return "Server %d has history of group %d, between cluster times %d and %d, that the new cluster will lack: %s"
                .formatted(
                        part.server(),
                        part.group(),
                        part.afterTime(),
                        part.throughTime(),
                        part.isServerDropped()
                                ? "--without names that server"
                                : "no log shows that it led to the recovered shares");
    }

    private String describe(Losses.Group group) {
        String state;
        if (group.number() == Directory.GROUP) {
            state = "(the directory) may lack the latest shares, moves, deletions and operators' commands";
        } else if (group.source() == 0) {
            state = "has no log left";
        } else if (group.completeThrough() == 0) {
            state = "goes on from server %d's log. It may lack commits of any time".formatted(group.source());
        } else {
            state =
                    "goes on from server %d's log. It may lack any commit after cluster time %d, which is %.1f s before the last that these folders know"
                            .formatted(
                                    group.source(),
                                    group.completeThrough(),
                                    (rebuild.lastTime() - group.completeThrough()) / 1e6);
        }
        var text = new StringBuilder("%nGroup %d %s.%n".formatted(group.number(), state));
        group.reasons().forEach(reason -> text.append("  %s%n".formatted(reason)));
        return text.toString();
    }

    private static String describeShare(ShareEntry share) {
        return "%s (group %d)".formatted(share.name(), share.group());
    }

    private static String describeTorn(Unshared commit) {
        return "%s at cluster time %d: groups %s have it, and groups %s lack it"
                .formatted(idOf(commit), commit.time(), commit.knownTo(), commit.missingFrom());
    }

    /** Returns the id as applications show it. */
    private static String idOf(Unshared work) {
        return new TransactionId(
                        work.id().owner(), work.id().origin(), work.id().birth())
                .toString();
    }

    private static void section(StringBuilder text, String heading, List<String> lines) {
        if (!lines.isEmpty()) {
            text.append("%n%s (%,d):%n".formatted(heading, lines.size()));
            lines.forEach(line -> text.append("  %s%n".formatted(line)));
        }
    }
}
