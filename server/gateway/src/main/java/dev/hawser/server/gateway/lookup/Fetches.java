package dev.hawser.server.gateway.lookup;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Appointment;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.history.Exchange;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A lane's reads of shares that need not be open. */
public record Fetches(Routes routes, TimeRounds rounds, Catalog catalog, Exchange exchange) {
    private static final KeyRange KEY_NOTES =
            CollectionKey.of(CollectionKey.KEY_NOTES, CollectionKind.STRING_MAP).range();

    /** Whoever reads. */
    public interface Reader {
        /** Returns why it may not read the share, or null. */
        @Nullable
        Problem problemWith(ShareEntry share);

        /** Returns how far it may have seen the group's history. */
        List<Bookmark> bookmarksIn(int group);

        /** Hears how far into a group's history an answer reaches. */
        void onRead(Bookmark bookmark);
    }

    /** The reader must have the right to know whether a share of that name exists. */
    public void fetch(ToGateway.Fetch fetch, Reader reader, Answer<ToProcess.Fetched> answer) {
        Answer<ShareEntry> found = answer.after(share -> read(share, fetch, reader, answer));
        catalog.find(List.of(fetch.share()), false, routes.loop(), answer.after(shares -> {
            if (shares.get(0).generation() < fetch.generation()) {
                catalog.findLatest(fetch.share(), routes.loop(), found);
            } else {
                found.accept(shares.get(0));
            }
        }));
    }

    private void read(ShareEntry share, ToGateway.Fetch fetch, Reader reader, Answer<ToProcess.Fetched> answer) {
        boolean isAny = fetch.generation() == ToGateway.Fetch.ANY_GENERATION;
        Problem problem = isAny || share.generation() == fetch.generation()
                ? problemWith(share, fetch.selection().range(), reader)
                : ToHistory.Unreadable.DELETED;
        if (problem != null) {
            answer.fail(problem);
            return;
        }
        // The leader is asked to reach the time, and nothing that a process sends may advance the cluster's.
        long now = routes.clock().now();
        boolean mayLieAhead = fetch.latest() && fetch.time() - now <= Appointment.MAX_NOTICE_MICROS;
        long time = mayLieAhead ? fetch.time() : Math.min(fetch.time(), now);
        askLeader(
                share.group(),
                reader,
                request -> new ToGroup.AskExtract(
                        routes.lane(), request, share.id(), share.moves(), time, fetch.latest(), fetch.selection()),
                answer.after(reply -> {
                    if (reply instanceof ToHistory.Extracted cut) {
                        reader.onRead(cut.bookmark());
                        int movedTo = share.group() == share.firstGroup() ? 0 : share.group();
                        var fetched = new ToProcess.Fetched(
                                fetch.request(), share.id(), share.generation(), movedTo, cut.extract());
                        // A transaction's own commit puts it in the order of real time.
                        order(
                                share.group(),
                                fetch.latest() ? cut.extract().since() : 0,
                                cut.storeSet(),
                                fetched,
                                answer);
                        return;
                    }
                    Problem why = ((ToHistory.Unreadable) reply).problem();
                    if (share.isMoving() && why.equals(ToHistory.Unreadable.ELSEWHERE)) {
                        // The groups end a move by themselves, and the directory may be down.
                        read(share.afterMove(share.movingTo()), fetch, reader, answer);
                    } else {
                        answer.fail(
                                isAny && why.equals(ToHistory.Unreadable.DELETED)
                                        ? ToHistory.Unreadable.ELSEWHERE
                                        : why);
                    }
                }));
    }

    /** The history of a share that a recovery has closed can be read, and its reader needs the share's notes on keys. */
    private static @Nullable Problem problemWith(ShareEntry share, KeyRange range, Reader reader) {
        Problem problem = reader.problemWith(share);
        boolean isClosedByRecovery = problem != null && problem.code() == Problem.Code.UNAVAILABLE && !share.isClosed();
        return isClosedByRecovery
                        && KEY_NOTES.contains(range.from())
                        && range.to().compareTo(KEY_NOTES.to()) <= 0
                ? null
                : problem;
    }

    /** Answers with the entry of a moving share, as it will be after the move if its source no longer serves it. */
    void locate(ShareEntry share, Reader reader, Answer<ShareEntry> answer) {
        askLeader(
                share.group(),
                reader,
                request -> new ToGroup.AskExtract(
                        routes.lane(), request, share.id(), share.moves(), 0, false, Selection.of(Key.EMPTY)),
                answer.after(reply -> {
                    boolean hasLeft = reply instanceof ToHistory.Unreadable no
                            && no.problem().equals(ToHistory.Unreadable.ELSEWHERE);
                    answer.accept(hasLeft ? share.afterMove(share.movingTo()) : share);
                }));
    }

    /** Answers once whatever begins later must get a higher time than what has been read. */
    <T> void order(int group, long time, int storeSet, T result, Answer<T> answer) {
        rounds.require(storeSet);
        if (time > 0 && rounds.lacksMajority()) {
            answer.fail(TimeRounds.NO_MAJORITY);
        } else {
            rounds.tell(group, time, () -> answer.accept(result));
        }
    }

    void askLeader(int group, Reader reader, LongFunction<ToGroup> question, Answer<ToHistory> answer) {
        if (routes.isUnreachable(group)) {
            answer.fail(Routes.unavailable(group));
        } else {
            exchange.askLeader(
                    group, request -> ToGroup.Given.of(reader.bookmarksIn(group), question.apply(request)), answer);
        }
    }
}
