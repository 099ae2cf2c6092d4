package dev.hawser.replication.wal;

import dev.hawser.replication.log.Entry;
import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/** Knows which files make up the log, and which groups still need each. Belongs to the log's loop. */
final class Segments {
    private static final Pattern NAME = Pattern.compile("wal-\\d{12}");

    private final ArrayDeque<Segment> oldestFirst = new ArrayDeque<>();
    private final Map<Integer, HardState> states = new TreeMap<>();
    private final Map<Integer, Release> releases = new TreeMap<>();

    private record Release(long index, long allowanceBytes) {}

    private static final class Segment {
        final long number;
        final Map<Integer, Long> lastIndexByGroup = new TreeMap<>();
        long bytes;

        Segment(long number) {
            this.number = number;
        }
    }

    static String name(long number) {
        return String.format(Locale.ROOT, "wal-%012d", number);
    }

    static List<Long> numbersOn(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(NAME.asMatchPredicate())
                .map(name -> Long.parseLong(name.substring("wal-".length())))
                .toList();
    }

    long newestNumber() {
        return oldestFirst.isEmpty() ? 0 : oldestFirst.getLast().number;
    }

    long oldestNumber() {
        return oldestFirst.isEmpty() ? 1 : oldestFirst.getFirst().number;
    }

    void begin(long number) {
        oldestFirst.add(new Segment(number));
    }

    /** Notes a durable flush of the newest segment. */
    void add(List<LogRecord> records, int flushBytes) {
        Segment newest = oldestFirst.getLast();
        newest.bytes += flushBytes;
        for (LogRecord record : records) {
            states.put(record.group(), record.state());
            if (record.truncateFrom() != LogRecord.KEEP_ALL) {
                for (Segment segment : oldestFirst) {
                    segment.lastIndexByGroup.computeIfPresent(
                            record.group(), (group, last) -> Math.min(last, record.truncateFrom() - 1));
                }
            }
            List<Entry> entries = record.entries();
            if (!entries.isEmpty()) {
                newest.lastIndexByGroup.put(
                        record.group(), entries.get(entries.size() - 1).index());
            }
        }
    }

    Map<Integer, HardState> states() {
        return states;
    }

    /** Notes that a group needs no entry up to the index, and how much log it may keep alive without complaint. */
    void release(int group, long index, long allowanceBytes) {
        releases.put(group, new Release(index, allowanceBytes));
    }

    /** Forgets the old segments that nobody needs, and returns their names, the oldest first. */
    List<String> takeUnneeded() {
        List<String> names = new ArrayList<>();
        while (oldestFirst.size() > 1 && groupsNeeding(oldestFirst.getFirst()).isEmpty()) {
            names.add(name(oldestFirst.removeFirst().number));
        }
        return names;
    }

    /** Returns the groups that keep the log longer than the slack and all allowances together. */
    Set<Integer> groupsPinning(long slackBytes, int segmentBytes) {
        // Every start of the server ends a segment, whose file has the full size however little it holds.
        ToLongFunction<Segment> fileBytes =
                segment -> segment.number == newestNumber() ? segment.bytes : Math.max(segment.bytes, segmentBytes);
        long excessBytes = oldestFirst.stream().mapToLong(fileBytes).sum()
                - releases.values().stream().mapToLong(Release::allowanceBytes).sum()
                - slackBytes;
        Set<Integer> groups = new TreeSet<>();
        for (Segment segment : oldestFirst) {
            if (excessBytes <= 0 || segment.number == newestNumber()) {
                break;
            }
            groups.addAll(groupsNeeding(segment));
            excessBytes -= fileBytes.applyAsLong(segment);
        }
        return groups;
    }

    private List<Integer> groupsNeeding(Segment segment) {
        List<Integer> groups = new ArrayList<>();
        segment.lastIndexByGroup.forEach((group, lastIndex) -> {
            Release release = releases.get(group);
            if (lastIndex > (release == null ? 0 : release.index())) {
                groups.add(group);
            }
        });
        return groups;
    }
}
