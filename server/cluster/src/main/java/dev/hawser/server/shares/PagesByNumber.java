package dev.hawser.server.shares;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A share's pages by their numbers. They are in blocks, so that a copy can share all those that neither side has changed since. */
final class PagesByNumber {
    private static final int BLOCK_BITS = 9;
    private static final int BLOCK_SIZE = 1 << BLOCK_BITS;

    private byte[][][] blocks;

    /** Which blocks it may change in place, or null while the array of blocks is itself shared. */
    private boolean @Nullable [] isOwn;

    private int count;

    /** The number 0 is that of no page. */
    PagesByNumber() {
        this(new byte[][][] {{Page.NONE}}, 1);
    }

    private PagesByNumber(byte[][][] blocks, int count) {
        this.blocks = blocks;
        this.count = count;
    }

    /** Returns a copy, in constant time. */
    PagesByNumber copy() {
        isOwn = null;
        return new PagesByNumber(blocks, count);
    }

    /** Returns {@link Page#NONE} for a number that is not in use. */
    byte[] get(int number) {
        int known = number < count ? number : 0;
        return blocks[known >>> BLOCK_BITS][known & (BLOCK_SIZE - 1)];
    }

    /** Returns what {@link #guess} needs. */
    byte[][][] blocks() {
        return blocks;
    }

    /** Returns the page, or else some other. Any thread may call it. */
    static byte[] guess(byte[][][] all, int number) {
        byte[][] block = all[Math.min(number >>> BLOCK_BITS, all.length - 1)];
        byte[] page = block == null ? null : block[number & (block.length - 1)];
        return page == null ? Page.NONE : page;
    }

    /** Returns the lowest number that has never been set. */
    int nextNumber() {
        return count;
    }

    void set(int number, byte[] page) {
        int block = number >>> BLOCK_BITS;
        int index = number & (BLOCK_SIZE - 1);
        if (isOwn == null || block == blocks.length) {
            blocks = Arrays.copyOf(blocks, Math.max(blocks.length, block + 1));
            isOwn = isOwn == null ? new boolean[blocks.length] : Arrays.copyOf(isOwn, blocks.length);
        }
        if (number == count && index == 0) {
            blocks[block] = new byte[BLOCK_SIZE][];
        } else if (index == blocks[block].length) {
            blocks[block] = Arrays.copyOf(blocks[block], 2 * index);
        } else if (!isOwn[block]) {
            blocks[block] = blocks[block].clone();
        }
        isOwn[block] = true;
        blocks[block][index] = page;
        count = Math.max(count, number + 1);
    }
}
