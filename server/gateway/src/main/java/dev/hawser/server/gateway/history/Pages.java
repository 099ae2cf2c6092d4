package dev.hawser.server.gateway.history;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.ToHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Makes one page of those of all groups. It reaches only as far as each of them does, so it has every part of its commits, wherever their
 * shares have been.
 *
 * <p><b>Why no group is overlooked.</b> Group 1 logs each growth beforehand, and the new groups start above its time then. So if its page
 * expects no more groups than were read, no other has a commit within it. Otherwise the directory is asked how many there are, and starts
 * all later ones above the page.
 */
final class Pages {
    private static final String ADVICE =
            "Its volumes may have been rolled back, or a recovery has lost commits. " + HistoryPosition.ADVICE_IF_LOST;

    static final String IN_THE_FUTURE = "the position lies in this cluster's future. " + ADVICE;

    private Pages() {}

    /** Answers with {@code FeedPage} or {@code NotRetained}. A page of no bytes only names the last commit before the position. */
    static void read(Exchange exchange, Layout layout, ToGateway.ReadFeed read, Answer<ToProcess> answer) {
        List<Integer> groups = IntStream.rangeClosed(1, layout.highestGroup())
                .filter(group -> read.after().time() <= exchange.endTimes.getOrDefault(group, Long.MAX_VALUE))
                .boxed()
                .toList();
        // The groups that are not asked may have commits up to here.
        HistoryPosition unasked = HistoryPosition.after(exchange.endTimes.values().stream()
                .filter(end -> end < read.after().time())
                .reduce(0L, Math::max));
        int maxBytes = Math.min(read.maxBytes(), HistoryPage.MAX_BYTES);
        Exchange.<GroupRead.Result>askEach(
                groups,
                (group, result) -> GroupRead.page(
                        exchange,
                        group,
                        layout,
                        read.pattern(),
                        read.after().unnamed(),
                        maxBytes / groups.size(),
                        result),
                answer.after(results -> {
                    List<ToHistory.Page> pages = new ArrayList<>();
                    long wholeAfter = 0;
                    for (GroupRead.Result result : results) {
                        if (result.page() == null) {
                            wholeAfter = Math.max(wholeAfter, result.coverage().wholeAfter());
                        } else {
                            pages.add(result.page());
                        }
                    }
                    if (pages.size() < groups.size()) {
                        answer.accept(new ToProcess.NotRetained(read.request(), wholeAfter));
                        return;
                    }
                    HistoryPage all = maxBytes == 0
                            ? HistoryPage.empty(read.after().unnamed())
                            : merge(pages.stream().map(ToHistory.Page::page).toList(), maxBytes);
                    HistoryPosition through =
                            all.through().naming(lastUpTo(all.through(), pages).max(unasked));
                    var reply = new ToProcess.FeedPage(
                            read.request(), new HistoryPage(through, all.names(), all.records()));
                    // The position may name a commit of a new group, so it is judged only once no group has been
                    // overlooked.
                    Runnable judge = () -> {
                        if (read.after()
                                .agreesWith(lastUpTo(read.after(), pages).max(unasked))) {
                            answer.accept(reply);
                        } else {
                            answer.fail(new Problem(
                                    Problem.Code.INVALID,
                                    "the position is from a history that this cluster has lost. " + ADVICE));
                        }
                    };
                    if (pages.get(0).expectedGroups() <= layout.highestGroup()) {
                        judge.run();
                        return;
                    }
                    exchange.catalog.fence(
                            new TxId(0, 0, reply.page().through().time()),
                            exchange.routes.loop(),
                            answer.after(count -> {
                                if (count <= layout.highestGroup()) {
                                    judge.run();
                                } else {
                                    answer.fail(new Problem(Problem.Code.UNAVAILABLE, "groups have just been added"));
                                }
                            }));
                }));
    }

    private static HistoryPosition lastUpTo(HistoryPosition position, List<ToHistory.Page> pages) {
        HistoryPosition end = position.unnamed();
        return pages.stream()
                .flatMap(page -> page.trail().stream())
                .filter(record -> !record.isAfter(end))
                .reduce(HistoryPosition.START, HistoryPosition::max);
    }

    private static HistoryPage merge(List<HistoryPage> pages, int maxBytes) {
        if (pages.size() == 1) {
            return pages.get(0);
        }
        HistoryPosition through = HistoryPosition.END;
        NavigableMap<Integer, String> names = new TreeMap<>();
        List<HistoryRecord> records = new ArrayList<>();
        for (HistoryPage page : pages) {
            through = through.min(page.through());
            names.putAll(page.names());
            records.addAll(HistoryRecord.readAll(page.records()));
        }
        records.sort(Comparator.comparing(HistoryRecord::position));
        var out = new ByteWriter();
        for (HistoryRecord record : records) {
            if (record.position().isAfter(through)) {
                break;
            }
            out.writeRaw(
                    record.bytes().array(),
                    record.bytes().offset(),
                    record.bytes().length());
            if (out.size() >= maxBytes) {
                through = record.position();
            }
        }
        return new HistoryPage(through, names, out.toSlice());
    }
}
