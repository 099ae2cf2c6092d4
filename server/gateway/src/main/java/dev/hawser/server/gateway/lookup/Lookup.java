package dev.hawser.server.gateway.lookup;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.lookup.Appointment;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.gateway.history.Exchange;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One question to an index. Each group that has some of its shares says between which times its answer holds, and all are asked again until
 * their answers have a time in common. A group answers only for shares that it serves, so none that moves is missed or counted twice.
 */
public record Lookup(
        Fetches fetches,
        Fetches.Reader reader,
        LookupRoom.Claim room,
        String name,
        Slice value,
        Answer<List<Hit>> answer) {
    private static final int MAX_TRIES = 16;
    private static final int MAX_QUOTED_CHARS = 100;
    private static final Problem TOO_BUSY = new Problem(
            Problem.Code.UNAVAILABLE,
            "the objects with that value change too often, in several groups, to be read at one moment");

    public void start() {
        start(false);
    }

    private void start(boolean afresh) {
        fetches.catalog().read(afresh, fetches.routes().loop(), answer.after(directory -> {
            IndexEntry index = directory.indexes().named(name);
            // A restore waits for its unique indexes with a search for duplicates, which has no value.
            if (fetches.catalog().awaitsRestore() && value.length() > 0) {
                answer.fail(new Problem(
                        Problem.Code.UNAVAILABLE, "this cluster serves nothing until 'hawser restore' has finished"));
            } else if (index != null) {
                followingMoves(directory, index).plan(directory, index, index.sharesAmong(directory.shares()));
            } else if (afresh) {
                String quoted = name.substring(0, Math.min(name.length(), MAX_QUOTED_CHARS));
                answer.fail(new Problem(
                        Problem.Code.INVALID, "there is no index '" + quoted + "'; see 'hawser index list'"));
            } else {
                start(true);
            }
        }));
    }

    /** The groups end a move by themselves, and the directory may be down. So a lookup that is turned back asks them, and tries once more. */
    private Lookup followingMoves(Directory directory, IndexEntry index) {
        return new Lookup(fetches, reader, room, name, value, Answer.of(answer::accept, problem -> {
            Map<Integer, ShareEntry> shares = new TreeMap<>();
            index.sharesAmong(directory.shares()).forEach(share -> shares.put(share.id(), share));
            List<Integer> moving = shares.values().stream()
                    .filter(ShareEntry::isMoving)
                    .map(ShareEntry::id)
                    .toList();
            if (moving.isEmpty() || !problem.equals(ToHistory.Unreadable.ELSEWHERE)) {
                answer.fail(problem);
                return;
            }
            Exchange.<ShareEntry>askEach(
                    moving,
                    (id, result) -> fetches.locate(Objects.requireNonNull(shares.get(id)), reader, result),
                    answer.after(located -> {
                        located.forEach(share -> shares.put(share.id(), share));
                        plan(directory, index, List.copyOf(shares.values()));
                    }));
        }));
    }

    private void plan(Directory directory, IndexEntry index, List<ShareEntry> shares) {
        Map<Integer, List<Integer>> sharesByGroup = new TreeMap<>();
        for (ShareEntry share : shares) {
            Problem problem = reader.problemWith(share);
            if (problem == null) {
                sharesByGroup
                        .computeIfAbsent(share.group(), unused -> new ArrayList<>())
                        .add(share.id());
            } else if (problem.code() != Problem.Code.FORBIDDEN) {
                answer.fail(problem);
                return;
            }
        }
        if (sharesByGroup.isEmpty()) {
            // That group may know of a first share already.
            sharesByGroup.put(Math.max(1, index.home()), List.of());
        }
        ask(directory, index, sharesByGroup, 0, 1);
    }

    private void ask(
            Directory directory, IndexEntry index, Map<Integer, List<Integer>> sharesByGroup, long time, int tries) {
        room.giveBack();
        Exchange.<ToHistory.Holders>askEach(
                List.copyOf(sharesByGroup.keySet()),
                (group, result) -> fetches.askLeader(
                        group,
                        reader,
                        request -> new ToGroup.AskHolders(
                                fetches.routes().lane(),
                                request,
                                index.serial(),
                                value,
                                Objects.requireNonNull(sharesByGroup.get(group)),
                                directory.shares().highestId(),
                                time),
                        result.after(reply -> take(reply, result))),
                answer.after(replies -> {
                    long since = replies.stream()
                            .mapToLong(ToHistory.Holders::since)
                            .max()
                            .orElseThrow();
                    if (replies.stream().allMatch(reply -> reply.through() >= since)) {
                        finish(directory, index, replies, since);
                    } else if (tries < MAX_TRIES) {
                        ask(directory, index, sharesByGroup, nextTime(time, since), tries + 1);
                    } else {
                        answer.fail(TOO_BUSY);
                    }
                }));
    }

    private long nextTime(long askedTime, long since) {
        long now = Math.max(since, fetches.routes().clock().now());
        return askedTime == 0 ? now : now + Appointment.noticeFor(now - askedTime);
    }

    private void take(ToHistory reply, Answer<ToHistory.Holders> result) {
        if (reply instanceof ToHistory.Holders holders) {
            reader.onRead(holders.bookmark());
            Problem lack = room.add(holders.hits());
            if (lack == null) {
                result.accept(holders);
            } else {
                result.fail(lack);
            }
        } else {
            result.fail(((ToHistory.Unreadable) reply).problem());
        }
    }

    private void finish(Directory directory, IndexEntry index, List<ToHistory.Holders> replies, long time) {
        List<Hit> hits = replies.stream()
                .flatMap(reply -> reply.hits().stream())
                .sorted(Comparator.comparing(Hit::share).thenComparing(Hit::key))
                .toList();
        int storeSet =
                replies.stream().mapToInt(ToHistory.Holders::storeSet).max().orElseThrow();
        int asked = replies.get(0).bookmark().group();
        StoreSet known = directory.layout().storeSet();
        if (index.isUnique()
                || (directory.layout().groupCount() == 1 && !known.needsRounds() && storeSet <= known.version())) {
            fetches.order(asked, time, storeSet, hits, answer);
            return;
        }
        // An object may have gone to a new share, in a group that has not been asked.
        new NewSharesCheck(
                        fetches,
                        reader,
                        directory,
                        answer.after(passed -> fetches.order(asked, time, storeSet, hits, answer)))
                .start(index, time);
    }
}
