package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteWriter;
import java.util.*;

/** The history's thread without its system calls. */
public class Packing implements Recorder.Sink {
    final Packer packer = new Packer(2 << 20, dev.hawser.server.memory.Sizes.SHIPPED, () -> true);
    final List<Block> blocks = new ArrayList<>();
    final ByteWriter file = new ByteWriter(40 << 20);
    int salt;
    public long bytes, reads;

    public Recorder recorder() { return new Recorder(1, this); }
    public void add(Block block) { blocks.add(block); }
    public void endBatch() {}

    public void drain() throws Exception {
        for (Block block : blocks) {
            if (file.size() > 32 << 20) { file.rewind(); salt++; }
            int before = file.size();
            packer.add(block, new Packer.Destination() {
                public int salt() { return salt * 0x9E3779B9; }
                public long spareBytes() { return 1 << 30; }
                public boolean has(int offset, byte[] array, int from, int to) { reads++; return offset + to - from <= file.size() && Arrays.equals(file.array(), offset, offset + to - from, array, from, to); }
                public int add(Block stored) { stored.write(file); return file.size() - stored.records().length(); }
            });
            bytes += file.size() - before;
        }
        blocks.clear();
    }
}
