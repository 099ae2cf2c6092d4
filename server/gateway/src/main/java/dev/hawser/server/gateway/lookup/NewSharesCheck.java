package dev.hawser.server.gateway.lookup;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.gateway.history.Exchange;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure, after the groups have answered a lookup, that no share which it has left out had an object by then.
 *
 * <p>A fresh read of the directory shows that. If that fails or is slow, all data groups together can show it too: none has met a share that
 * the lookup's copy of the directory lacks, and group 1, which logs each growth before it takes place, has heard of no further group.
 */
final class NewSharesCheck {
    private final Fetches fetches;
    private final Fetches.Reader reader;
    private final Directory known;
    private final Answer<Boolean> answer;
    private Timer patience = Timer.NONE;
    private boolean hasAskedGroups;
    private boolean haveGroupsFailed;
    private @Nullable Problem directoryProblem;
    private boolean isOver;

    NewSharesCheck(Fetches fetches, Fetches.Reader reader, Directory known, Answer<Boolean> answer) {
        this.fetches = fetches;
        this.reader = reader;
        this.known = known;
        this.answer = answer;
    }

    void start(IndexEntry index, long time) {
        patience = fetches.routes().loop().schedule(fetches.routes().silence().resendMicros(), () -> askGroups(time));
        fetches.catalog()
                .read(
                        true,
                        fetches.routes().loop(),
                        Answer.of(
                                latest -> end(isUnchanged(index, latest) ? null : ToHistory.Unreadable.ELSEWHERE),
                                problem -> {
                                    directoryProblem = problem;
                                    if (haveGroupsFailed) {
                                        end(problem);
                                    } else if (!hasAskedGroups) {
                                        askGroups(time);
                                    }
                                }));
    }

    private boolean isUnchanged(IndexEntry index, Directory latest) {
        return latest.indexes().all().contains(index)
                && index.sharesAmong(latest.shares()).stream()
                        .allMatch(share -> share.id() <= known.shares().highestId());
    }

    private void askGroups(long time) {
        hasAskedGroups = true;
        patience.cancel();
        Exchange.<ToHistory>askEach(
                known.layout().dataGroups(),
                (group, result) -> fetches.askLeader(
                        group,
                        reader,
                        request -> new ToGroup.AskExtent(fetches.routes().lane(), request, time),
                        result),
                Answer.of(
                        replies -> onGroupsAnswered(replies.stream().allMatch(this::hasNothingNew)),
                        problem -> onGroupsAnswered(false)));
    }

    private boolean hasNothingNew(ToHistory reply) {
        return reply instanceof ToHistory.Extent extent
                && extent.highestShare() <= known.shares().highestId()
                && extent.mostGroups() <= known.layout().highestGroup();
    }

    private void onGroupsAnswered(boolean vouch) {
        haveGroupsFailed = !vouch;
        if (vouch) {
            end(null);
        } else if (directoryProblem != null) {
            end(directoryProblem);
        }
    }

    private void end(@Nullable Problem problem) {
        if (isOver) {
            return;
        }
        isOver = true;
        patience.cancel();
        if (problem == null) {
            answer.accept(true);
        } else {
            answer.fail(problem);
        }
    }
}
