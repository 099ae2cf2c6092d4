package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When shares and indexes have come and gone, in one stretch of time. The history of commits has no record of that, and a continuous backup
 * needs it to restore a moment exactly. It is immutable.
 *
 * @param events all that follow the first date, up to the second, in order
 */
public record Chronicle(Dating after, Dating through, List<Event> events) {
    public static final Chronicle NONE = beginningAt(new Dating(0, 0));

    /** They take about a megabyte at most. */
    static final int REMEMBERED = 4_096;

    /** A moment by both clocks of the directory's leader. */
    public record Dating(long time, long timeOfDayMicros) {
        void write(ByteWriter out) {
            out.writeVarint(time).writeSigned(timeOfDayMicros);
        }

        static Dating read(ByteReader in) {
            return new Dating(in.readVarint(), in.readSigned());
        }

        private Dating notBefore(long leastTime) {
            return new Dating(Math.max(time, leastTime), timeOfDayMicros);
        }
    }

    /**
     * The coming or going of either a share or an index. A share's events count only while it has no commit. A closed share comes and goes at
     * one date, since a backup must not have it before its first commit, which notes that it is closed.
     */
    public record Event(
            Dating at,
            boolean comes,
            @Nullable ListedShare share,
            @Nullable IndexDefinition index) {
        void write(ByteWriter out) {
            at.write(out);
            out.writeBoolean(comes).writeBoolean(share != null);
            if (share != null) {
                share.write(out);
            } else {
                Objects.requireNonNull(index).write(out);
            }
        }

        static Event read(ByteReader in) {
            Dating at = Dating.read(in);
            boolean comes = in.readBoolean();
            return in.readBoolean()
                    ? new Event(at, comes, ListedShare.read(in), null)
                    : new Event(at, comes, null, IndexDefinition.read(in));
        }
    }

    static Chronicle beginningAt(Dating start) {
        return new Chronicle(start, start, List.of());
    }

    /** Returns the part that follows a cluster time. */
    public Chronicle since(long time) {
        return new Chronicle(
                after.notBefore(time),
                through,
                events.stream().filter(event -> event.at.time > time).toList());
    }

    /** Notes what a command has done. Its events follow all that a reader has been told, even if a new leader's clock is behind. */
    Chronicle with(Command command, Dating date, Directory before, Directory next) {
        Dating at = date.notBefore(through.time + 1);
        List<Event> added = eventsOf(command, at, before, next);
        if (added.isEmpty()) {
            return new Chronicle(after, at, events);
        }
        added.addAll(0, events);
        int forgotten = Math.max(0, added.size() - REMEMBERED);
        return new Chronicle(
                forgotten == 0 ? after : added.get(forgotten - 1).at,
                at,
                List.copyOf(added.subList(forgotten, added.size())));
    }

    private static List<Event> eventsOf(Command command, Dating at, Directory before, Directory next) {
        List<Event> events = new ArrayList<>();
        for (int id = before.shares().highestId() + 1; id <= next.shares().highestId(); id++) {
            ShareEntry share = Objects.requireNonNull(next.shares().get(id));
            Event creation = eventOf(share, at);
            events.add(creation);
            if (share.isClosed()) {
                events.add(new Event(at, false, creation.share, null));
            }
        }
        if (command.unwrapped() instanceof Command.BeginDelete deletion) {
            ShareEntry share = next.shares().get(deletion.share());
            if (share != null && !share.equals(before.shares().get(share.id()))) {
                events.add(eventOf(share, at));
            }
        }
        if (next.indexes().orderedAt() != before.indexes().orderedAt()) {
            onlyIn(before, next).forEach(index -> events.add(new Event(at, false, null, index)));
            onlyIn(next, before).forEach(index -> events.add(new Event(at, true, null, index)));
        }
        return events;
    }

    private static Event eventOf(ShareEntry share, Dating at) {
        return new Event(at, !share.deleting(), new ListedShare(share.id(), share.name(), share.generation()), null);
    }

    private static List<IndexDefinition> onlyIn(Directory one, Directory other) {
        return one.indexes().all().stream()
                .filter(index -> other.indexes().named(index.name()) == null)
                .map(IndexDefinition::of)
                .toList();
    }

    public void write(ByteWriter out) {
        after.write(out);
        through.write(out);
        out.writeList(events, Event::write);
    }

    public static Chronicle read(ByteReader in) {
        return new Chronicle(Dating.read(in), Dating.read(in), in.readList(Event::read));
    }
}
