'use strict';
// Steps through the schedule and shows the store after the current step.
(() => {
  const rows = [...document.querySelectorAll('#schedule tbody tr')];
  if (rows.length === 0) {
    return;
  }
  const ALL_STEPS = -1;
  const previousButton = document.getElementById('previous-step');
  const nextButton = document.getElementById('next-step');
  let currentIndex = ALL_STEPS;

  function showStep(index) {
    currentIndex = index;
    const isStepping = index !== ALL_STEPS;
    rows.forEach((row, rowIndex) => {
      row.classList.toggle('current', rowIndex === index);
      row.classList.toggle('future', isStepping && rowIndex > index);
    });
    previousButton.disabled = index <= 0;
    nextButton.disabled = index === rows.length - 1;
    document.getElementById('step-position').textContent = isStepping
      ? `After step ${index + 1} of ${rows.length}:`
      : `${rows.length} steps`;
    document.getElementById('step-store').textContent = isStepping ? rows[index].dataset.store : '';
    if (isStepping) {
      const operation = rows[index].querySelector('.operation');
      operation.style.scrollMarginTop = `${nextButton.parentElement.offsetHeight}px`;
      operation.scrollIntoView({block: 'nearest', inline: 'nearest'});
    }
  }

  previousButton.addEventListener('click', () => showStep(currentIndex - 1));
  nextButton.addEventListener('click', () => showStep(currentIndex + 1));
  document.getElementById('all-steps').addEventListener('click', () => showStep(ALL_STEPS));
  showStep(ALL_STEPS);
})();
