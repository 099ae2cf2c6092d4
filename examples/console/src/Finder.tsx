import { useActionState } from 'react';
import { survey } from './map/survey';
import type { Box } from './port/model';
import type { Port } from './port/port';

const SHOWN_MATCHES = 4;

/** Asks the cluster's index, and so also finds a container in a share that this page has not opened. */
export function Finder({ port }: { port: Port }) {
  const { hawser, areas } = port;
  const [answer, find] = useActionState(async (_: string, form: FormData) => {
    const number = (form.get('number') as string)
      .toUpperCase()
      .replaceAll(/\s/g, '')
      .replace(/^\D+(?=\d)/, '$& ');
    try {
      if (/^\d+$/.test(number)) return findOnMap(port, number);
      const [match] = await hawser.find<Box>('number', number);
      if (!match) return `${number} is not in the port`;
      const title = areas.find((area) => area.share === match.share)?.layout.title ?? match.share;
      return `${number} was just seen at ${title} ${match.key as string}`;
    } catch (error) {
      return (error as Error).message;
    }
  }, '');
  return (
    <form className="finder" role="search" action={find}>
      <output>{answer}</output>
      <input name="number" type="search" aria-label="Find a container" placeholder="Find a container" required />
    </form>
  );
}

/** The map prints only the last digits of a number, which the index cannot find. */
function findOnMap({ hawser, areas }: Port, digits: string): string {
  const found = survey(hawser.snapshot(), areas).standings.filter(({ box }) => box.number.endsWith(digits));
  if (found.length > SHOWN_MATCHES) return `${found.length} numbers on the map end in ${digits}`;
  const places = found.map(({ box, place }) => `${box.number} is at ${place.area.layout.title} ${place.slot}`);
  return places.join('; ') || `No number on the map ends in ${digits}`;
}
