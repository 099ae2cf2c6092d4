package dev.hawser.server.shadow;

import dev.hawser.replication.world.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Files in memory. */
public final class ToyDisk implements Disk {
    private final Map<String, Bytes> files = new TreeMap<>();

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File open(String name) {
        return files.computeIfAbsent(name, unused -> new Bytes());
    }

    @Override
    public void rename(String from, String to) {
        files.put(to, Objects.requireNonNull(files.remove(from)));
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    @Override
    public void syncFolder() {}

    private static final class Bytes implements File {
        private byte[] bytes = new byte[0];
        private int size;

        @Override
        public long size() {
            return size;
        }

        @Override
        public void read(long position, ByteBuffer into) {
            into.put(bytes, (int) position, into.remaining());
        }

        @Override
        public void write(long position, ByteBuffer from) {
            if (position + from.remaining() > size) {
                truncate(position + from.remaining());
            }
            from.get(bytes, (int) position, from.remaining());
        }

        @Override
        public void truncate(long newSize) {
            if (newSize > bytes.length || newSize < size) {
                bytes = Arrays.copyOf(bytes, (int) (newSize < size ? newSize : Math.max(newSize, 2L * bytes.length)));
            }
            size = (int) newSize;
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
