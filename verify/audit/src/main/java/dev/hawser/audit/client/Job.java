package dev.hawser.audit.client;

import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The kinds of transaction. Each gets the blocks in a random order, and its own dice. */
enum Job {
    /** Passes the contents of slots round a ring, through one to five shares. */
    SHUFFLE(8) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            int shares = 1 + dice.nextInt(5);
            int length = Math.max(2, shares);
            int first = dice.nextInt(Step.SLOTS);
            List<@Nullable Box> boxes = new ArrayList<>();
            for (int i = 0; i < length; i++) {
                boxes.add(calls.get(blocks.get(i % shares), Step.slot((first + i) % Step.SLOTS)));
            }
            for (int i = 0; i < length; i++) {
                Block block = blocks.get(i % shares);
                String slot = Step.slot((first + i) % Step.SLOTS);
                Box box = boxes.get((i + 1) % length);
                if (box == null) {
                    calls.delete(block, slot);
                } else {
                    calls.put(block, slot, box.container());
                }
                calls.add(block, Step.TALLY, 1);
            }
            calls.get(blocks.get(0), Step.slot(first));
        }
    },

    /** Moves the first container of a range into a range of another share, if that is empty. */
    STOW(3) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            int row = dice.nextInt(Step.SLOTS - 1);
            Map<String, Box> found = calls.scan(blocks.get(0), dice.nextInt(Step.SLOTS), Step.SLOTS, 1);
            if (calls.scan(blocks.get(1), row, row + 2, 2).isEmpty()) {
                found.forEach((slot, box) -> {
                    calls.delete(blocks.get(0), slot);
                    calls.put(blocks.get(1), Step.slot(row + dice.nextInt(2)), box.container());
                });
            }
        }
    },

    /** Writes in a share that it does not read, which is how write skew comes about. */
    SURVEY(2) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            calls.get(blocks.get(0), Block.NOTE);
            calls.put(blocks.get(1), Block.NOTE, "surveyed");
        }
    },

    /** Guesses which container is in a slot, and leaves it to the guard to say. */
    INSPECT(3) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            calls.restamp(blocks.get(0), Block.SEAL, "S" + dice.nextInt(2));
            calls.put(blocks.get(1), Block.SEAL, "S" + dice.nextInt(2));
        }
    },

    LEND_CRANE(3) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            calls.add(blocks.get(0), Block.CRANES, -1);
            calls.add(blocks.get(1), Block.CRANES, 1);
        }
    },

    ADMIT_TRUCK(2) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            for (Block block : blocks.subList(0, 1 + dice.nextInt(2))) {
                calls.append(block);
                calls.add(block, Block.WAITING, 1);
            }
        }
    },

    SERVE_TRUCK(2) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            if (calls.poll(blocks.get(0))) {
                calls.add(blocks.get(0), Block.WAITING, -1);
            }
        }
    },

    REPLAN(2) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            for (Block block : blocks.subList(0, 1 + dice.nextInt(2))) {
                int id = dice.nextInt(6);
                String anchor = "j" + (id + 1 + dice.nextInt(5)) % 6;
                switch (dice.nextInt(5)) {
                    case 0 -> calls.remove(block, "j" + id);
                    case 1, 2 -> calls.moveAfter(block, "j" + id, anchor);
                    default -> calls.insertBefore(block, "j" + id, anchor);
                }
            }
        }
    },

    /** Reads, changes and writes the one hot object. */
    REVISE_HEADER(2) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            Block first = Collections.min(blocks, Comparator.comparingInt(Block::number));
            Box header = calls.get(first, Step.HEADER);
            calls.put(first, Step.HEADER, String.valueOf(header == null ? 1 : Long.parseLong(header.container()) + 1));
        }
    },

    /** Only reads, and so must get the very latest. */
    ENQUIRE(4) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            for (Block block : blocks.subList(0, 1 + dice.nextInt(3))) {
                switch (dice.nextInt(8)) {
                    case 0 -> calls.count(block, Block.CRANES);
                    case 1 -> calls.queue(block);
                    case 2 -> calls.order(block);
                    case 3 -> calls.scan(block, dice.nextInt(Step.SLOTS), Step.SLOTS, 2);
                    case 4 -> calls.get(block, Block.NOTE);
                    default -> calls.get(block, Step.slot(dice.nextInt(Step.SLOTS)));
                }
            }
        }
    },

    /** Puts a container where it must never be seen, and then throws. */
    GIVE_UP(1) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            calls.put(blocks.get(0), Step.slot(dice.nextInt(Step.SLOTS)), "C0");
            throw new GaveUp();
        }
    },

    /** Takes the hot object's turn into other shares, and so into other groups. */
    REVISE_AND_SHUFFLE(0) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            REVISE_HEADER.run(calls, blocks, dice);
            SHUFFLE.run(calls, blocks, dice);
        }
    },

    /** Conflicts with no other of its kind, and so keeps many commits across groups in flight at once. */
    COUNT_MOVES(0) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            blocks.subList(0, 2 + dice.nextInt(2)).forEach(block -> calls.add(block, Step.TALLY, 1));
        }
    },

    /** Leaves receipts, by which the final state tells the uses of one id apart. Two uses may have no share in common. */
    SIGN(0) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            for (Block block : blocks.subList(0, 1 + dice.nextInt(3))) {
                calls.sign(block);
                calls.add(block, Step.TALLY, 1);
            }
            if (dice.nextBoolean()) {
                SHUFFLE.run(calls, blocks, dice);
            }
        }
    },

    STOCK(0) {
        @Override
        void run(Calls calls, List<Block> blocks, Random dice) {
            for (int n = 0; n < Step.CONTAINERS; n++) {
                calls.put(blocks.get(n % Step.SHARES), Step.slot(n / Step.SHARES), "C" + n);
            }
            blocks.forEach(block -> calls.add(block, Block.CRANES, Step.COUNTER_LIMIT / 2));
            blocks.forEach(block -> calls.put(block, Block.SEAL, "S0"));
        }
    };

    static final class GaveUp extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static final List<Job> WEIGHTED = Arrays.stream(values())
            .flatMap(job -> Collections.nCopies(job.weight, job).stream())
            .toList();

    private final int weight;

    Job(int weight) {
        this.weight = weight;
    }

    static Job draw(Random dice) {
        return WEIGHTED.get(dice.nextInt(WEIGHTED.size()));
    }

    abstract void run(Calls calls, List<Block> blocks, Random dice);
}
