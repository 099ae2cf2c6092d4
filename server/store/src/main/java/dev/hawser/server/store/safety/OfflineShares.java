package dev.hawser.server.store.safety;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.server.directory.IndexEntry;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.OfflineDirectory;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ObjectTable;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes the groups and the directory agree on every share during a recovery. Nothing may be undecided.
 *
 * <p>A deletion that any of them knows of is finished, as it had been decided for good. Every other share goes on in one group, from the
 * latest whole copy that any group has, and a move that was under way begins again. With whole logs, that copy is the one that is served or sealed. After a
 * loss two groups may each serve the share, or none.
 */
public final class OfflineShares {
    private final NavigableMap<Integer, OfflineGroup> groups;
    private final OfflineDirectory directory;
    private final List<Outcome> outcomes = new ArrayList<>();

    /**
     * What has become of a share.
     *
     * @param possibleHolders the groups in which its last commits may have been made. One whose log is short may have lost some
     * @param lostBy the group that has lost the share's arrival, so that its latest copy is gone; or 0
     * @param isNameless whether the directory has lost its creation
     */
    public record Outcome(ShareEntry share, Set<Integer> possibleHolders, int lostBy, boolean isNameless) {}

    /** One moment of a share. It has what the share had when so many moves had ended, and perhaps all until the next. */
    private record Copy(int group, ShareObjects objects, int moves, Kind kind) {}

    /** Of two copies between the same two moves, the later kind has no less. */
    private enum Kind {
        PASS,
        SERVED,
        SEALED
    }

    private OfflineShares(NavigableMap<Integer, OfflineGroup> groups, OfflineDirectory directory) {
        this.groups = groups;
        this.directory = directory;
    }

    /** Changes the groups and the directory, and returns the shares that remain, by id. */
    public static List<Outcome> reconcile(NavigableMap<Integer, OfflineGroup> groups, OfflineDirectory directory) {
        var shares = new OfflineShares(groups, directory);
        shares.reconcile();
        return shares.outcomes;
    }

    private void reconcile() {
        Shares listed = directory.directory().shares();
        NavigableMap<Integer, Set<Integer>> groupsByShare = new TreeMap<>();
        listed.stream()
                .forEach(share ->
                        groupsByShare.put(share.id(), new TreeSet<>(List.of(share.firstGroup(), share.group()))));
        IdRanges deleted = listed.deleted()
                .plus(IdRanges.of(listed.stream()
                        .filter(ShareEntry::deleting)
                        .map(ShareEntry::id)
                        .toList()));
        for (OfflineGroup group : groups.values()) {
            deleted = deleted.plus(group.state.deleted);
            List<Integer> known = new ArrayList<>();
            group.state.moves.places.forEach((share, place) -> known.add(share));
            group.state.shares().forEach((share, objects) -> known.add(share));
            known.forEach(share -> groupsByShare
                    .computeIfAbsent(share, unused -> new TreeSet<>())
                    .add(group.number));
        }
        for (Map.Entry<Integer, Set<Integer>> share : groupsByShare.entrySet()) {
            int id = share.getKey();
            List<OfflineGroup> concerned = share.getValue().stream()
                    .filter(groups::containsKey)
                    .map(this::group)
                    .toList();
            if (deleted.contains(id)) {
                ShareEntry entry = directory.lastKnown(id);
                noteName(entry != null ? entry : directory.nameless(id, 1), concerned);
                concerned.forEach(group -> group.log(List.of(new Command.Delete(id, IdRanges.NONE))));
            } else {
                settle(id, listed.get(id), concerned);
            }
        }
        int highestId = Math.max(deleted.highest(), groupsByShare.isEmpty() ? 0 : groupsByShare.lastKey());
        directory.keepOnly(outcomes.stream().map(Outcome::share).toList(), highestId);
        enforceUniqueIndexes();
    }

    /** A log may have lost that an index was in force. Its leader would then let duplicates in until it had built that again. */
    private void enforceUniqueIndexes() {
        Indexes ordered = directory.directory().indexes();
        List<IndexEntry> split = ordered.all().stream()
                .filter(index ->
                        !index.straysAmong(directory.directory().shares()).isEmpty())
                .toList();
        for (OfflineGroup group : groups.values()) {
            group.state.uniqueIndexes = new Indexes(
                    ordered.orderedAt(),
                    ordered.all().stream()
                            .filter(index -> index.home() == group.number || split.contains(index))
                            .toList());
        }
    }

    private void settle(int id, @Nullable ShareEntry listed, List<OfflineGroup> concerned) {
        ShareEntry entry = listed != null ? listed : directory.nameless(id, concerned.get(0).number);
        Copy best = concerned.stream()
                .map(group -> copyIn(group, entry))
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(Copy::moves)
                        .thenComparingLong(copy -> copy.objects.lastWrite())
                        .thenComparing(Copy::kind))
                .orElseGet(() -> new Copy(entry.group(), new ShareObjects(), -1, Kind.PASS));
        Set<Integer> possibleHolders = new TreeSet<>(List.of(best.group));
        // The latest move that is known to have ended, and where it has left the share.
        int ended = entry.moves();
        int endedIn = entry.group();
        int highestMove = entry.moves() + (entry.isMoving() ? 1 : 0);
        for (OfflineGroup group : concerned) {
            Moves.Place place = group.state.moves.placeOf(id);
            highestMove = Math.max(highestMove, place.move());
            if (group.mayHaveGoneOn()) {
                possibleHolders.add(group.number);
            }
            if (place.move() > best.moves
                    && place.otherGroup() != 0
                    && (place.stage() == Moves.Stage.GONE || best.kind == Kind.PASS)) {
                possibleHolders.add(place.otherGroup());
            }
            if (place.stage() == Moves.Stage.GONE
                    && group.state.moves.inTransit.get(id) == null
                    && place.move() > ended) {
                ended = place.move();
                endedIn = place.otherGroup();
            }
        }
        if (entry.isMoving() && entry.moves() >= best.moves && best.kind != Kind.SERVED) {
            possibleHolders.add(entry.movingTo());
        }
        boolean isAtRest = best.kind == Kind.SERVED
                && best.group == entry.group()
                && best.moves == entry.moves()
                && highestMove == entry.moves()
                && concerned.stream()
                        .allMatch(group -> group.number == best.group
                                || (copyIn(group, entry) == null
                                        && group.state.moves.placeOf(id).stage() != Moves.Stage.ARRIVING));
        int moves = isAtRest ? entry.moves() : highestMove + 1;
        if (best.kind == Kind.PASS) {
            liftDoubts(best.objects);
        }
        if (!isAtRest) {
            noteName(entry, concerned);
            concerned.forEach(group ->
                    group.state.moves.settle(id, moves, best.group, group.number == best.group ? best.objects : null));
        }
        // An order to move it still holds, and is carried out afresh.
        int movingTo = entry.callingOff() || entry.movingTo() == best.group || highestMove > entry.moves() + 1
                ? 0
                : entry.movingTo();
        var settled = new ShareEntry(
                id,
                entry.name(),
                entry.generation(),
                best.group,
                entry.firstGroup(),
                moves,
                movingTo,
                false,
                false,
                0,
                entry.filler());
        outcomes.add(new Outcome(settled, possibleHolders, ended > best.moves ? endedIn : 0, listed == null));
    }

    /** The history of a group that a share leaves must keep its name, as the directory may forget that. */
    private static void noteName(ShareEntry share, List<OfflineGroup> concerned) {
        concerned.stream()
                .filter(group -> group.state.shares().get(share.id()) != null)
                .forEach(group -> group.log(List.of(new Command.NoteName(share.id(), share.qualifiedName()))));
    }

    /** The group that would have settled them has lost its attempts. */
    private static void liftDoubts(ShareObjects objects) {
        ObjectTable.Walk doubts = objects.freeze().objects().scan(Doubt.KEYS);
        while (doubts.next()) {
            objects.apply(new Change.Delete(doubts.key()), objects.lastWrite());
        }
    }

    private static @Nullable Copy copyIn(OfflineGroup group, ShareEntry share) {
        Moves.Place place = group.state.moves.placeOf(share.id());
        if (place.stage() == Moves.Stage.HERE) {
            ShareObjects objects = group.state.shares().get(share.id());
            // A group without a note of the share has it only if it was created there.
            return objects != null || place.move() > 0 || group.number == share.firstGroup()
                    ? new Copy(group.number, objects != null ? objects : new ShareObjects(), place.move(), Kind.SERVED)
                    : null;
        }
        ShareObjects objects = group.state.moves.inTransit.get(share.id());
        boolean isSealed = place.stage() == Moves.Stage.GONE;
        return objects != null && (isSealed || place.whole())
                ? new Copy(group.number, objects, place.move() - 1, isSealed ? Kind.SEALED : Kind.PASS)
                : null;
    }

    private OfflineGroup group(int number) {
        return Objects.requireNonNull(groups.get(number));
    }
}
