import { useActionState } from 'react';
import type { Box } from './port/model';
import type { Port } from './port/port';

/** Asks the cluster's index, and so also finds a container in a share that this page has not opened. */
export function Finder({ port: { hawser, areas } }: { port: Port }) {
  const [answer, find] = useActionState(async (_: string, form: FormData) => {
    const number = (form.get('number') as string)
      .toUpperCase()
      .replaceAll(/\s/g, '')
      .replace(/^\D+(?=\d)/, '$& ');
    try {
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
