import { ShareDeletedError, ShareNotOpenError } from '../errors.js';

/**
 * The share that a collection or a reference means, among all that have had or will have its name. It also carries the news of the
 * deletion to whoever still holds it, so the connection need remember nothing of deleted shares.
 */
export class ShareIdentity {
  isDeleted = false;

  /** The generation is higher for each later share of the name. */
  constructor(
    readonly name: string,
    readonly generation: number,
    /** Whether a transaction fetches from it if it is not open. */
    readonly isRemote = false,
  ) {}

  /** Returns what the function finds by the name, and throws unless that is this share. */
  find<Reader extends { base: { identity: ShareIdentity } }>(
    byName: (name: string, share: ShareIdentity) => Reader,
  ): Reader {
    let reader: Reader;
    try {
      reader = byName(this.name, this);
    } catch (failure) {
      throw this.isDeleted && failure instanceof ShareNotOpenError ? new ShareDeletedError(this.name) : failure;
    }
    const { generation } = reader.base.identity;
    if (generation === this.generation) return reader;
    throw generation > this.generation ? new ShareDeletedError(this.name) : new ShareNotOpenError(this.name);
  }
}
