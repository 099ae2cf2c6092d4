package dev.hawser.server.store.history;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a store with a small disk must know when it replays its log, since nobody can tell it of the consumers until that is done: how far it
 * has given up each group's history, and whether no consumer needed any. Each note is the name of an empty file, which needs no room.
 */
final class SpareNotes {
    private static final Pattern GIVEN_UP = Pattern.compile("history-dropped-(\\d{1,9})-([0-7][0-9a-f]{15})");
    private static final String ALL_SPARE = "history-unneeded";

    private final Disk disk;
    private final Set<String> saved = new TreeSet<>();

    /** Both have a sequence number for each group. */
    private final Map<Integer, Long> givenUpEarlier = new TreeMap<>();

    private final Map<Integer, Long> givenUp = new ConcurrentSkipListMap<>();

    SpareNotes(Disk disk) throws IOException {
        this.disk = disk;
        for (String name : disk.list()) {
            Matcher note = GIVEN_UP.matcher(name);
            if (note.matches()) {
                givenUpEarlier.merge(Integer.parseInt(note.group(1)), Long.parseLong(note.group(2), 16), Math::max);
                saved.add(name);
            } else if (name.equals(ALL_SPARE)) {
                saved.add(name);
            }
        }
        givenUp.putAll(givenUpEarlier);
    }

    boolean saysAllIsSpare() {
        return saved.contains(ALL_SPARE);
    }

    /** Tells whether an earlier run has given these blocks up. Any thread may ask. */
    boolean wasGivenUp(int group, Summary blocks) {
        return blocks.through() <= givenUpEarlier.getOrDefault(group, 0L);
    }

    /** Any thread may call it. */
    void noteGivenUp(int group, Summary blocks) {
        givenUp.merge(group, blocks.through(), Math::max);
    }

    /** Touches the disk only if something has changed. */
    void save(boolean isAllSpare) throws IOException {
        Set<String> notes = new TreeSet<>(isAllSpare ? List.of(ALL_SPARE) : List.of());
        givenUp.forEach(
                (group, through) -> notes.add(String.format(Locale.ROOT, "history-dropped-%d-%016x", group, through)));
        if (notes.equals(saved)) {
            return;
        }
        for (String note : notes) {
            disk.open(note).close();
        }
        disk.syncFolder();
        saved.addAll(notes);
        for (String old : saved) {
            if (!notes.contains(old)) {
                disk.delete(old);
            }
        }
        if (saysAllIsSpare() && !isAllSpare) {
            disk.syncFolder();
        }
        saved.retainAll(notes);
    }
}
