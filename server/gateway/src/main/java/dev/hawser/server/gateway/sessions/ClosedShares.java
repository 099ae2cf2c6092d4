package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps applications out of the shares that an import or a restore is filling. Whatever would read or write one is refused as unavailable,
 * so clients of any release wait for it until their deadlines.
 *
 * <p>A share is closed from its creation, and never again once it has been reopened. So an old copy of the directory can only refuse too
 * much. A hello or a reopen names shares that the process has been given before, and needs no check.
 */
record ClosedShares(Catalog catalog, Loop loop) {
    /** Returns why these shares cannot be used by a process that fills under this number, which is 0 for an application. */
    static @Nullable Problem toUse(List<ShareEntry> shares, long filler) {
        for (ShareEntry share : shares) {
            if (share.isClosed() && share.filler() != filler) {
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

    /** Passes a reply on, unless it is a page of the history with commits of a closed share. To leave those out would make a gap. */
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
            Problem problem =
                    toUse(ids.stream().map(known::get).filter(Objects::nonNull).toList(), 0);
            if (problem != null) {
                answer.fail(problem);
            } else if (ids.last() > known.highestId() && !afresh) {
                passIfOpen(page, true, answer);
            } else {
                answer.accept(page);
            }
        }));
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

    /** Reopens all the shares at once. That takes the right that their creation took. */
    void reopen(List<Integer> ids, Identity identity, Answer<Boolean> answer) {
        catalog.findByIds(ids, loop, answer.after(shares -> {
            Problem forbidden = Rights.lackingOnFound(identity, Right.WRITE, shares);
            List<Integer> closed = shares.stream()
                    .filter(ShareEntry::isClosed)
                    .map(ShareEntry::id)
                    .toList();
            if (forbidden != null) {
                answer.fail(forbidden);
            } else if (closed.isEmpty()) {
                answer.accept(true);
            } else {
                catalog.endFilling(closed, loop, answer);
            }
        }));
    }
}
