/** An object of this library that an application may keep in its reactive state. */
export abstract class Handle {
  /** Frameworks such as Vue leave an object with a tag of its own unwrapped. A proxy could not reach its private fields. */
  get [Symbol.toStringTag](): string {
    return this.constructor.name;
  }
}
