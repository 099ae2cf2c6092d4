package dev.hawser.replication.wal;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The groups of which this server may have lost confirmed data, to damage or with a disk, and has yet to fetch it again.
 * Each is noted by an empty file, and not in the log, because the note must be durable before a damaged log is cut
 * short. Any thread may ask; changes are made by recovery, and then on the log's loop.
 */
final class IncompleteGroups {
    private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})\\.(incomplete|forked)");

    private final Set<Integer> groups = ConcurrentHashMap.newKeySet();
    private final Set<Integer> forked = new ConcurrentSkipListSet<>();

    IncompleteGroups(Disk disk) throws IOException {
        for (String name : disk.list()) {
            Matcher note = NAME.matcher(name);
            if (note.matches()) {
                (note.group(2).equals("forked") ? forked : groups).add(Integer.parseInt(note.group(1)));
            }
        }
    }

    boolean contains(int group) {
        return groups.contains(group);
    }

    void addAll(Disk disk, Collection<Integer> added) throws IOException {
        for (int group : added) {
            disk.open(name(group)).close();
        }
        disk.syncFolder();
        groups.addAll(added);
    }

    /** Adds a group, with a second note which tells a recovery that its log has gone on after the loss. */
    void addForked(Disk disk, int group) throws IOException {
        disk.open(forkName(group)).close();
        addAll(disk, List.of(group));
        forked.add(group);
    }

    List<Integer> forked() {
        return List.copyOf(forked);
    }

    void remove(Disk disk, int group) throws IOException {
        if (groups.contains(group)) {
            if (forked.remove(group)) {
                disk.delete(forkName(group));
            }
            disk.delete(name(group));
            disk.syncFolder();
            groups.remove(group);
        }
    }

    private static String forkName(int group) {
        return "group-" + group + ".forked";
    }

    private static String name(int group) {
        return "group-" + group + ".incomplete";
    }
}
