import { Component, type ReactNode } from 'react';
import { Failure } from './Failure';

/** Shows why a share could not be opened. Without a boundary, React would leave the page blank. */
export class ErrorBoundary extends Component<{ children: ReactNode }, { error?: Error | undefined }> {
  override state: { error?: Error | undefined } = {};

  static getDerivedStateFromError(error: Error) {
    return { error };
  }

  override render() {
    const { error } = this.state;
    if (!error) return this.props.children;
    return <Failure what="The list cannot be shown." error={error} retry={() => this.setState({ error: undefined })} />;
  }
}
