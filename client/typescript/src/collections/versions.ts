import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import type { Key } from '../kernel/keys.js';
import type { ShareWriter } from '../transaction/share-writer.js';

const DIGEST_BYTES = 16;

/** The platform's own SHA-256 is asynchronous, and a transaction's body cannot wait. */
export function versionOf(object: Uint8Array | undefined): string | undefined {
  return object && bytesToHex(sha256(object).subarray(0, DIGEST_BYTES));
}

/** Compares with the object as it was before the transaction's own writes, as the leader does for any guard. */
export function requireVersion(writer: ShareWriter, key: Key, version: string | undefined): void {
  writer.get(key); // Counts as a read.
  if (versionOf(writer.base.get(key)) !== version) writer.failGuard(key);
}
