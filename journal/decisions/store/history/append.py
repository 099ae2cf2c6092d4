"""Prints the processor time that the kernel takes to append a megabyte to a new file in the current folder."""
import mmap
import os
import time


def cost(flags: int, write_bytes: int, sync_bytes: int) -> float:
    data = mmap.mmap(-1, write_bytes)
    start = time.process_time()
    for number in range(4):
        file = os.open(f"append-{number}", os.O_CREAT | os.O_WRONLY | flags)
        for written in range(write_bytes, (32 << 20) + 1, write_bytes):
            os.write(file, data)
            if written % sync_bytes == 0:
                os.fdatasync(file)
        os.close(file)
    seconds = time.process_time() - start
    for number in range(4):
        os.unlink(f"append-{number}")
    return seconds * 1000 / 128


for _ in range(3):
    print("ms for a MB: synced each MB %.2f, each 8 MB %.2f, direct %.2f" % (
        cost(0, 64 << 10, 1 << 20), cost(0, 64 << 10, 8 << 20), cost(os.O_DIRECT, 256 << 10, 1 << 20)))
