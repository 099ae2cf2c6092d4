package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.group.AbandonedImports;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps applications out of the shares that an import or a restore is filling. Whatever would read or write one is refused as unavailable,
 * so clients of any release wait for it until their deadlines.
 *
 * <p>A share is closed from its creation, and never again once it has been reopened. So an old copy of the directory can only refuse too
 * much. A hello or a reopen names shares that the process has been given before, and needs no check.
 */
final class ClosedShares {
    private final Catalog catalog;
    private final Loop loop;
    private final BooleanSupplier hasSessionEnded;

    /** A share of the import whose shares the session has last opened. */
    private @Nullable ShareEntry held;

    private Timer renewal = Timer.NONE;

    ClosedShares(Catalog catalog, Loop loop, BooleanSupplier hasSessionEnded) {
        this.catalog = catalog;
        this.loop = loop;
        this.hasSessionEnded = hasSessionEnded;
    }

    /** Keeps an import from counting as abandoned for as long as the session lasts, if it opens some of its shares. */
    void keepAlive(List<ShareEntry> opened) {
        opened.stream()
                .filter(share -> share.mayLapse() || share.isPinned())
                .findFirst()
                .ifPresent(share -> {
                    if (held == null || !ClosedShare.isSameFiller(share.filler(), held.filler())) {
                        held = share;
                        renewal.cancel();
                        renew(share);
                    }
                });
    }

    private void renew(ShareEntry share) {
        if (!hasSessionEnded.getAsBoolean()) {
            if (catalog.clusterVersion() >= Shares.FIRST_VERSION_WITH_DISCARDS) {
                // It may have been pinned meanwhile.
                ShareEntry latest = Objects.requireNonNullElse(catalog.share(share.id()), share);
                if (latest.isClosed()) {
                    catalog.keepFilling(latest.filler());
                }
            }
            renewal = loop.schedule(AbandonedImports.RENEWAL_MICROS, () -> renew(share));
        }
    }

    /** Returns why these shares cannot be used by a process that fills under this number, which is 0 for an application. */
    static @Nullable Problem toUse(List<ShareEntry> shares, long filler) {
        for (ShareEntry share : shares) {
            if (share.isClosed() && !ClosedShare.isSameFiller(share.filler(), filler)) {
                return new Problem(
                        filler == 0 ? Problem.Code.UNAVAILABLE : Problem.Code.INVALID,
                        "the share '%s' is closed until its import has finished, or after a restore until 'hawser reopen'"
                                .formatted(share.name()));
            }
        }
        return null;
    }

    /** Returns why the identity may not open these shares to fill them, or null. */
    @Nullable
    Problem toFill(List<String> names, Identity identity) {
        return catalog.clusterVersion() >= ClosedShare.FIRST_VERSION
                ? Rights.lacking(identity, Right.WRITE, names)
                : new Problem(Problem.Code.INVALID, "shares cannot be closed until all servers have release 0.6.0");
    }

    /** Passes a reply on, unless it is a page of the history with commits of a closed share. To leave those out would make a gap, unless it has been discarded. */
    Answer<ToProcess> withholdingHistory(Answer<ToProcess> answer) {
        return answer.after(reply -> {
            if (reply instanceof ToProcess.FeedPage page && !page.page().names().isEmpty()) {
                passIfOpen(page, false, answer);
            } else {
                answer.accept(reply);
            }
        });
    }

    private void passIfOpen(ToProcess.FeedPage page, boolean afresh, Answer<ToProcess> answer) {
        NavigableSet<Integer> ids = page.page().names().navigableKeySet();
        catalog.read(afresh, loop, answer.after(directory -> {
            Shares known = directory.shares();
            Problem problem = toUse(
                    ids.stream()
                            .filter(id -> !known.discarded().contains(id))
                            .map(known::get)
                            .filter(Objects::nonNull)
                            .toList(),
                    0);
            if (problem != null) {
                answer.fail(problem);
            } else if (ids.last() > known.highestId() && !afresh) {
                passIfOpen(page, true, answer);
            } else {
                answer.accept(without(known.discarded(), page));
            }
        }));
    }

    private static ToProcess.FeedPage without(IdRanges discarded, ToProcess.FeedPage reply) {
        HistoryPage page = reply.page();
        NavigableMap<Integer, String> names = new TreeMap<>(page.names());
        if (!names.keySet().removeIf(discarded::contains)) {
            return reply;
        }
        var kept = new ByteWriter();
        HistoryRecord.readAll(page.records()).forEach(record -> record.writeOnly(id -> !discarded.contains(id), kept));
        return new ToProcess.FeedPage(reply.request(), new HistoryPage(page.through(), names, kept.toSlice()));
    }

    /** Answers with the closed shares that the identity may read. */
    void list(Identity identity, Answer<List<ClosedShare>> answer) {
        catalog.list(
                "",
                loop,
                answer.after(all -> answer.accept(all.stream()
                        .filter(share -> share.isClosed() && !share.deleting())
                        .filter(share -> identity.may(Right.READ, share.name()))
                        .map(share -> new ClosedShare(
                                new ListedShare(share.id(), share.name(), share.generation()), share.filler()))
                        .toList())));
    }

    /** Gives the shares their import's other number, or with 0 reopens them, all at once. That takes the right that their creation took. */
    void setFiller(List<Integer> ids, long filler, Identity identity, Answer<Boolean> answer) {
        catalog.findByIds(ids, loop, answer.after(shares -> {
            Problem forbidden = Rights.lackingOnFound(identity, Right.WRITE, shares);
            if (forbidden != null) {
                answer.fail(forbidden);
            } else if (filler != 0 && catalog.clusterVersion() < ToGateway.SetFiller.FIRST_VERSION) {
                answer.fail(
                        new Problem(Problem.Code.UNAVAILABLE, "this gateway has not heard that the upgrade has ended"));
            } else if (shares.stream().noneMatch(ShareEntry::isClosed)) {
                catalog.read(false, loop, answer.after(directory -> {
                    if (ids.stream().anyMatch(directory.shares().discarded()::contains)) {
                        answer.fail(new Problem(Problem.Code.INVALID, "the shares have been discarded meanwhile"));
                    } else {
                        answer.accept(true);
                    }
                }));
            } else {
                // The directory refuses if one of them has been discarded.
                catalog.setFiller(ids, filler, loop, answer);
            }
        }));
    }
}
