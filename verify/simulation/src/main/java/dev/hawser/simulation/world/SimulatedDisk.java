package dev.hawser.simulation.world;

import dev.hawser.replication.world.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder of files that outlives processes. What was not synced survives a kill, but perhaps not a power cut. */
public final class SimulatedDisk {
    private final Dice dice;
    private final Map<String, Content> durableNames = new TreeMap<>();
    private final Map<String, Content> names = new TreeMap<>();
    private final List<Relink> unsyncedNames = new ArrayList<>();
    private Ailment ailment = Ailment.NONE;
    private long readBytes;
    private long capacityBytes = Long.MAX_VALUE;
    private long clockMillis;
    private int changesBeforeTrap;
    private @Nullable Runnable trap;

    /** What is wrong with a disk. */
    public enum Ailment {
        NONE,
        FULL,
        FAILING_SYNC
    }

    /** A creation, a deletion, or with both names, a renaming. */
    private record Relink(@Nullable String from, @Nullable String to, Content content) {
        void apply(Map<String, Content> folder) {
            if (from != null) {
                folder.remove(from);
            }
            if (to != null) {
                folder.put(to, content);
            }
        }
    }

    /** Unwinds a task whose process has ended under it. */
    public static final class ProcessEnded extends Error {
        private static final long serialVersionUID = 1;
    }

    public SimulatedDisk(Dice dice) {
        this.dice = dice;
    }

    /** Returns the disk as a process sees it for as long as it lives. */
    public Disk mount(SimulatedProcess process) {
        return new Mounted(process);
    }

    public void setAilment(Ailment ailment) {
        this.ailment = ailment;
    }

    /** Says how large the disk claims to be. Only an ailment makes writes fail. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    public long readBytes() {
        return readBytes;
    }

    /** Returns the size of the files whose names end so. */
    public long bytesIn(String ending) {
        return bytesInFiles(name -> name.endsWith(ending));
    }

    public long bytesOfHistory() {
        return bytesInFiles(name -> name.startsWith("history-"));
    }

    private long bytesInFiles(Predicate<String> isNamed) {
        return names.entrySet().stream()
                .filter(file -> isNamed.test(file.getKey()))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }

    public boolean isAiling() {
        return ailment != Ailment.NONE;
    }

    /** Runs the action just before a later change to the disk, so that it can end the process between any two calls. */
    public void setTrap(int changesBefore, @Nullable Runnable action) {
        changesBeforeTrap = changesBefore;
        trap = action;
    }

    public void losePower() {
        for (Relink relink : unsyncedNames) {
            if (dice.chance(0.5)) {
                relink.apply(durableNames);
            }
        }
        unsyncedNames.clear();
        names.clear();
        names.putAll(durableNames);
        names.values().forEach(content -> content.losePower(dice));
    }

    /** Removes a file from a disk that is not in use. */
    public void remove(String name) {
        names.remove(name);
        durableNames.remove(name);
    }

    /** Returns what a snapshot of the volume would hold. */
    public SimulatedDisk copy() {
        return copy(true);
    }

    /** Returns what a copy of each file would hold. Those files are born anew. */
    public SimulatedDisk copyOfFiles() {
        return copy(false);
    }

    private SimulatedDisk copy(boolean keepsBirths) {
        var copy = new SimulatedDisk(dice.fork());
        copy.clockMillis = clockMillis + 1;
        durableNames.forEach((name, content) ->
                copy.names.put(name, content.durableCopy(keepsBirths ? content.birthMillis : copy.clockMillis)));
        copy.durableNames.putAll(copy.names);
        return copy;
    }

    /** Damages one file, and returns its name. */
    public String corrupt() {
        if (names.isEmpty()) {
            return "nothing";
        }
        Map.Entry<String, Content> file = dice.pick(List.copyOf(names.entrySet()));
        file.getValue().corrupt(dice);
        return file.getKey();
    }

    /** Damages all files whose names start so. */
    public void corruptAll(String prefix) {
        namedLike(prefix).forEach(content -> content.corrupt(dice));
    }

    /** Leaves all files whose names start so as a failed sync would. */
    public void failSyncOfAll(String prefix) {
        namedLike(prefix).forEach(Content::failSync);
    }

    /** Has the next sync of each such file fail, while the rest of the disk works. */
    public void failNextSyncOf(String prefix) {
        namedLike(prefix).forEach(content -> content.failsNextSync = true);
    }

    /** Has the next write to each such file fail, while the rest of the disk works. */
    public void failNextWriteOf(String prefix) {
        namedLike(prefix).forEach(content -> content.failsNextWrite = true);
    }

    private Stream<Content> namedLike(String prefix) {
        return names.entrySet().stream()
                .filter(file -> file.getKey().startsWith(prefix))
                .map(Map.Entry::getValue);
    }

    /** Cuts one file short, and returns its name. */
    public String cutShort() {
        if (names.isEmpty()) {
            return "nothing";
        }
        Map.Entry<String, Content> file = dice.pick(List.copyOf(names.entrySet()));
        file.getValue().cutShort();
        return file.getKey();
    }

    private final class Mounted implements Disk {
        private final SimulatedProcess process;

        Mounted(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public List<String> list() {
            return List.copyOf(names.keySet());
        }

        @Override
        public File open(String name) throws IOException {
            Content content = names.get(name);
            if (content == null) {
                beforeChange(Ailment.FULL);
                content = new Content(++clockMillis);
                relink(new Relink(null, name, content));
            }
            return new OpenFile(this, content);
        }

        @Override
        public long birthMillis(String name) {
            return Objects.requireNonNull(names.get(name)).birthMillis;
        }

        @Override
        public long freeBytes() {
            return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - bytesIn(""));
        }

        @Override
        public void rename(String from, String to) throws IOException {
            beforeChange(null);
            Content content = names.get(from);
            if (content == null) {
                throw new NoSuchFileException(from);
            }
            relink(new Relink(from, to, content));
        }

        @Override
        public void delete(String name) throws IOException {
            beforeChange(null);
            Content content = names.get(name);
            if (content != null) {
                relink(new Relink(name, null, content));
            }
        }

        void noteRead(int bytes) {
            readBytes += bytes;
        }

        @Override
        public void syncFolder() throws IOException {
            beforeChange(Ailment.FAILING_SYNC);
            unsyncedNames.forEach(relink -> relink.apply(durableNames));
            unsyncedNames.clear();
        }

        void beforeChange(@Nullable Ailment failsWith) throws IOException {
            Runnable action = trap;
            if (action != null && process.isAlive() && changesBeforeTrap-- == 0) {
                trap = null;
                action.run();
            }
            if (!process.isAlive()) {
                throw new ProcessEnded();
            }
            if (ailment == failsWith) {
                throw new IOException(ailment == Ailment.FULL ? "No space left on device" : "Input/output error");
            }
        }

        private void relink(Relink relink) {
            relink.apply(names);
            unsyncedNames.add(relink);
        }
    }

    private record OpenFile(Mounted disk, Content content) implements Disk.File {
        @Override
        public long size() {
            return content.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            disk.noteRead(into.remaining());
            content.read(position, into);
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            disk.beforeChange(Ailment.FULL);
            if (content.failsNextWrite) {
                content.failsNextWrite = false;
                throw new IOException("Input/output error");
            }
            content.write(position, from);
        }

        @Override
        public void truncate(long size) throws IOException {
            disk.beforeChange(null);
            content.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            try {
                disk.beforeChange(Ailment.FAILING_SYNC);
                if (content.failsNextSync) {
                    content.failsNextSync = false;
                    throw new IOException("Input/output error");
                }
            } catch (IOException failure) {
                content.failSync();
                throw failure;
            }
            content.sync();
        }

        @Override
        public void close() {}
    }
}
