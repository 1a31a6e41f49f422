// Keeps the coverage information of an open page current, and says when it cannot.
(() => {
  const INTERVAL_MILLIS = 5000;
  const TIMEOUT_MILLIS = 15000;
  const summary = document.getElementById('coverage-summary');

  async function refreshElements() {
    const response = await fetch(`${location.origin}/coverage`, {signal: AbortSignal.timeout(TIMEOUT_MILLIS)});
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    const page = new DOMParser().parseFromString(await response.text(), 'text/html');
    const selection = getSelection();
    for (const element of document.querySelectorAll('.live')) {
      const replacement = page.getElementById(element.id);
      const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
      if (!isSelected && !element.isEqualNode(replacement)) {
        element.replaceChildren(...replacement.childNodes);
      }
    }
  }

  async function pollCoverage() {
    try {
      if (!document.hidden) {
        await refreshElements();
      }
    } catch (error) {
      summary.firstChild.className = 'warning';
      summary.firstChild.textContent = `This page is out of date: the cluster does not answer (${error.message}).`;
    }
    setTimeout(pollCoverage, INTERVAL_MILLIS);
  }

  if (summary) {
    setTimeout(pollCoverage, INTERVAL_MILLIS);
  }
})();
