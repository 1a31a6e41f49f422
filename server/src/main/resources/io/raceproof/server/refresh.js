// Keeps the coverage information and the lists of an open page current, and says when it cannot.
(() => {
  const INTERVAL_MILLIS = 5000;
  const TIMEOUT_MILLIS = 15000;
  const summary = document.getElementById('coverage-summary');
  const sourcePath = document.getElementById('rows') ? location.pathname + location.search : '/coverage';
  let timer;

  class StatusError extends Error {}

  async function refreshElements() {
    const response = await fetch(`${location.origin}${sourcePath}`, {cache: 'no-store', signal: AbortSignal.timeout(TIMEOUT_MILLIS)});
    if (!response.ok) {
      throw new StatusError(`HTTP status ${response.status}`);
    }
    const page = new DOMParser().parseFromString(await response.text(), 'text/html');
    const selection = getSelection();
    let hasStaleElement = false;
    for (const element of document.querySelectorAll('.live')) {
      const replacement = page.getElementById(element.id);
      const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
      if (element.isEqualNode(replacement)) {
        continue;
      }
      if (isSelected && element !== summary) {
        hasStaleElement = true;
      } else {
        element.replaceChildren(...replacement.childNodes);
      }
    }
    if (hasStaleElement) {
      summary.firstChild.className = 'warning';
      summary.firstChild.append(' The selected part of this page is out of date; clear the selection to update it.');
    }
  }

  async function pollCoverage() {
    try {
      if (!document.hidden) {
        await refreshElements();
      }
    } catch (error) {
      const subject = error instanceof StatusError ? 'the cluster' : `the node at ${location.host}`;
      summary.firstChild.className = 'warning';
      summary.firstChild.textContent = `This page is out of date: ${subject} does not answer (${error.message}).`;
    }
    schedulePoll(INTERVAL_MILLIS);
  }

  function schedulePoll(delayMillis) {
    clearTimeout(timer);
    timer = setTimeout(pollCoverage, delayMillis);
  }

  if (summary) {
    // The Back button restores a page from a cache.
    addEventListener('pageshow', event => {
      const isRestored = event.persisted || performance.getEntriesByType('navigation')[0]?.type === 'back_forward';
      schedulePoll(isRestored ? 0 : INTERVAL_MILLIS);
    });
  }
})();
