package dev.hawser.cli.backup;

import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Chronicle.Dating;
import dev.hawser.server.directory.Chronicle.Event;
import dev.hawser.server.directory.IndexDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which indexes, unwritten shares and closed shares there were at a moment, of which the commits say nothing.
 *
 * <p>A log has two sources. The backup <em>lists</em> them whenever it has caught up, which is complete but has no exact time. And it copies the
 * directory's {@link Chronicle}, which is exact but may have holes, and is missing before format 4. So this takes the last list before the
 * moment, and corrects it by the chronicle. Whatever the next list shows to have changed at an unknown time is <em>in doubt</em>.
 */
final class Inventory {
    /** The chronicle may be logged a little later than the list that it explains. */
    private static final long OVERSHOOT_MICROS = Micros.ofSeconds(60);

    private final RestorePoint moment;
    private final long baseTime;
    private final Set<Integer> baseIds;

    private final Closures closures = new Closures();

    private Dating listedAt;
    private List<IndexDefinition> indexesBefore;
    private List<IndexDefinition> indexesAfter;

    /** The time of the first list after the moment, or 0 if there is none. */
    private long listedAgainAt;

    /** The shares that are named from the moment to that list, by id. */
    private final Map<Integer, ListedShare> sharesAfter = new TreeMap<>();

    private final Set<Integer> goneAfter = new HashSet<>();
    private boolean areOthersGone;

    private final List<Event> events = new ArrayList<>();
    private @Nullable Dating chronicledThrough;

    /** Where the last hole in the chronicle ends that began before the moment. */
    private long holeEndTime;

    Inventory(RestorePoint moment, Manifest base) {
        this.moment = moment;
        baseTime = base.time();
        baseIds = Set.copyOf(base.ids());
        listedAt = new Dating(baseTime, Micros.ofMillis(base.takenAt().toEpochMilli()));
        indexesBefore = base.indexes();
        indexesAfter = indexesBefore;
        closures.take(base);
    }

    /** Takes the next record after the base, and tells whether later ones may matter. */
    boolean take(LoggedIncrement logged) {
        if (!logged.chronicle().equals(Chronicle.NONE)) {
            takeChronicle(logged.chronicle());
        }
        if (listedAgainAt == 0) {
            takeLists(logged);
        }
        return listedAgainAt == 0 || logged.increment().through().time() < listedAgainAt + OVERSHOOT_MICROS;
    }

    private void takeLists(LoggedIncrement logged) {
        Increment increment = logged.increment();
        long time = increment.through().wholeTime();
        var date = new Dating(time, increment.wholeAtMicros());
        boolean isListed = increment.wholeAtMicros() != 0;
        indexesAfter = logged.listsIndexes() ? logged.indexes() : indexesAfter;
        if (time <= moment.time()) {
            indexesBefore = indexesAfter;
            listedAt = isListed ? date : listedAt;
            if (logged.closures() != null) {
                closures.take(logged.closures());
            }
            return;
        }
        increment.shares().forEach(share -> sharesAfter.put(share.id(), share));
        goneAfter.addAll(increment.gone());
        areOthersGone |= increment.listsAll();
        if (isListed && !moment.follows(date)) {
            listedAgainAt = time;
        }
    }

    private void takeChronicle(Chronicle part) {
        Dating reached = chronicledThrough == null ? part.after() : chronicledThrough;
        if (part.after().time() > reached.time()) {
            if (!isBeforeTheMoment(reached)) {
                return;
            }
            // The hole may have undone any of them.
            events.clear();
            holeEndTime = part.after().time();
        }
        events.addAll(part.since(reached.time()).events());
        chronicledThrough = part.through();
    }

    List<IndexDefinition> indexes() {
        Map<String, IndexDefinition> byName = new LinkedHashMap<>();
        indexesBefore.forEach(index -> byName.put(index.name(), index));
        Set<String> settled = new HashSet<>();
        for (Event event : events) {
            IndexDefinition index = event.index();
            boolean hasHappened = moment.follows(event.at());
            // The first event after the moment tells what there was before it.
            if (index != null && (settled.add(index.name()) || hasHappened)) {
                byName.compute(index.name(), (name, listed) -> event.comes() == hasHappened ? index : null);
            }
        }
        return List.copyOf(byName.values());
    }

    /** Of a share that has not been listed, the chronicle tells whether it was created closed. */
    Closures closures() {
        Map<Integer, Event> deletions = eventsByShare(false);
        eventsByShare(true).forEach((id, creation) -> {
            Event deletion = deletions.get(id);
            closures.takeIfUnknown(id, deletion != null && deletion.at().equals(creation.at()));
        });
        return closures;
    }

    /** Adds and removes unwritten shares in a spool that has taken the increments up to the moment. */
    void correct(Spool spool) {
        Map<Integer, Event> creations = eventsByShare(true);
        Map<Integer, Event> deletions = eventsByShare(false);
        for (Event event : events) {
            ListedShare share = event.share();
            if (share == null) {
                continue;
            }
            Event creation = creations.get(share.id());
            if (!event.comes()
                    && creation != null
                    && creation.at().equals(event.at())
                    && baseIds.contains(share.id())) {
                // It was created closed, and had its first commit before the base. It may have been emptied since.
                continue;
            }
            if (event.comes() != moment.follows(event.at())) {
                spool.removeIfUnwritten(share.id());
            } else if (event.comes() && (event.at().time() > baseTime || !deletions.containsKey(share.id()))) {
                // Otherwise its group may have logged the deletion before the base, by a clock of its own.
                spool.addUnlessDeleted(share);
            }
        }
    }

    /** Describes the shares that a corrected spool may wrongly have or lack, among those that are wanted. */
    List<String> sharesInDoubt(Spool spool, Predicate<String> isWanted) {
        if (isListedJustThen()) {
            return List.of();
        } else if (holeEndTime > listedAt.time()) {
            return List.of("some shares or indexes");
        }
        Set<ListedShare> held = new HashSet<>(spool.shares());
        Map<Integer, Event> creations = eventsByShare(true);
        Map<Integer, Event> deletions = eventsByShare(false);
        Stream<ListedShare> come = sharesAfter.values().stream()
                .filter(share ->
                        !held.contains(share) && !spool.isDeleted(share) && !creations.containsKey(share.id()));
        Stream<ListedShare> gone = spool.shares().stream()
                .filter(share -> areOthersGone || goneAfter.contains(share.id()))
                .filter(share -> spool.isUnwritten(share) && !sharesAfter.containsKey(share.id()));
        return Stream.concat(come, gone)
                .filter(share -> !deletions.containsKey(share.id()))
                .map(ListedShare::name)
                .filter(isWanted)
                .map(name -> "the share '" + name + "'")
                .toList();
    }

    List<String> indexesInDoubt() {
        return Stream.concat(indexesBefore.stream(), indexesAfter.stream())
                .filter(index -> !isListedJustThen() && indexesBefore.contains(index) != indexesAfter.contains(index))
                .filter(index -> events.stream().noneMatch(event -> index.equals(event.index())))
                .map(index -> "the index '" + index.name() + "'")
                .toList();
    }

    private boolean isListedJustThen() {
        return moment.follows(listedAt) && !isBeforeTheMoment(listedAt);
    }

    private boolean isBeforeTheMoment(Dating date) {
        return moment.follows(new Dating(date.time() + 1, date.timeOfDayMicros() + 1));
    }

    private Map<Integer, Event> eventsByShare(boolean comes) {
        Map<Integer, Event> byId = new HashMap<>();
        for (Event event : events) {
            if (event.share() != null && event.comes() == comes) {
                byId.put(event.share().id(), event);
            }
        }
        return byId;
    }
}
