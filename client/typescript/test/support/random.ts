/** Returns a seeded source of whole numbers below a bound. */
export function randomFrom(seed: number): (bound: number) => number {
  let state = (seed * 2_654_435_761) % 0x7fffffff;
  return (bound) => (state = (state * 48271) % 0x7fffffff) % bound;
}
