package dev.hawser.server.host.monitor;

import dev.hawser.replication.world.Disk;
import dev.hawser.server.meters.Meters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A disk that times the fsyncs of the write-ahead log, which are the ones that commits wait for. */
public record TimedDisk(Disk disk, Meters meters) implements Disk {
    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public File open(String name) throws IOException {
        File file = disk.open(name);
        return name.startsWith("wal-") ? new TimedFile(file, meters) : file;
    }

    @Override
    public long birthMillis(String name) throws IOException {
        return disk.birthMillis(name);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public void syncFolder() throws IOException {
        disk.syncFolder();
    }

    private record TimedFile(File file, Meters meters) implements File {
        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            file.read(position, into);
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            file.write(position, from);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            long startNanos = System.nanoTime();
            file.sync();
            meters.time(Meters.Timing.LOG_FSYNC, TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
