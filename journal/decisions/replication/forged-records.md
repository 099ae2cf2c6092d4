# Stored bytes that passed for log records

**Status: partly replaced.** `force-rejoin` gave way to [offline-recovery](../host/offline-recovery.md). The rest holds.

## The problem

Recovery searched a segment byte by byte for headers, and trusted any whose CRC32C matched. The checksum covered the segment's number and the offset, but a client can
guess both. An outside check stored values full of such headers, waited until their segments were recycled, and killed all servers. Every replica saw damage and
dropped its later log, the group started all the same, and a counter with 100 confirmed adds read 0.

`ForgeryTest` plays a client that knows exactly where its bytes land. Against the old format it found three ways in:

1. Old bytes after the end of a recycled segment's log are taken for flushes.
2. The payload of a torn flush is taken for later flushes, so a loss of power looks like damage.
3. A torn flush is taken for whole. A CRC is linear, so a client can choose a value whose sectors add the same to the checksum as the old sectors beneath them. That replica then holds
   other bytes than its peers, under the same index. Nobody had reported this one; it came up while weighing the options.

## Options

We reasoned about these, and built only the last.

| Option | Stops 1 and 2 | Stops 3 | Cost |
|---|---|---|---|
| Fill recycled files with zeros | Only 1 | No | Every byte is written twice |
| A secret for each segment in each header | Unless it is guessed | No, as a secret start value cancels out of a CRC | The secret needs a home that damage to the first flush spares |
| The same, with a cryptographic checksum | Unless it is guessed | Yes | Hashing on the path of every commit |
| A stamp at the start of every 128 bytes | Always | Always | 3% more bytes, padding, and one more copy |

Laying out a flush, checksum included, takes 0.3 µs for 3 KB and 100 µs for 1 MB (a plain loop, on a busy machine). With stamps, the outside check's counter reads 100.

Stamps need no secret and no argument from probability. They assume that a disk does not tear a write inside 128 aligned bytes. The simulated disks do tear at 64, and there
the checksum still finds it, as their clients are honest.

Checkpoints and backups are read from the start, block by block, and get their names only once they are synced, so nothing is searched for and nothing is torn. The directory's
files were overwritten in place and hold names that clients choose, which left them open to the third way in principle. They are now replaced by renaming.

## A group that has lost log must stop

A cold start takes the most complete log of all voters. That is safe while some holder of each confirmed entry still has it, which is certain only while fewer than a majority have dropped
data. So a replica that drops data first notes it in a file, its messages carry the note, and a unanimous election fails if a majority has one.

We first thought of raising the replica's floor to the last position that can be read beyond the damage. It needs no new field, but it is wrong in both directions. The unreadable flush may hold a group's last entry,
and an entry beyond the damage may never have been committed, so that one damaged replica would stop a sound group.

`force-rejoin` used to let replicas vote at once. Two damaged replicas could then outvote a sound one, so for them it now lifts only the note, and falls back to a majority after ten election timeouts.

What is left: an emptied or rolled-back folder carries no note, so two of those and one damaged replica still start.
