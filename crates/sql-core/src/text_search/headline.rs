//! `ts_headline`: the excerpts of a document that show a query's matches, as PostgreSQL 16 and later choose them.

use std::collections::HashMap;
use std::ops::Range;

use tenure_protocol::SqlError;

use super::headline_options::HeadlineOptions;
use super::matching::{Extent, Matcher, Matches};
use super::query::{Node, Operand, Operator};
use super::tokens::{Token, TokenKind};
use super::vector::MAX_POSITION;
use super::{Configuration, ITEM_COST};
use crate::environment::Environment;

/// A token has one of these, and a further one for each operand after the first that it matches.
struct Element<'a> {
    token: Token<'a>,
    is_match: bool,
    is_copy: bool,
    is_shown: bool,
}

/// Elements from which an excerpt can grow.
struct Fragment {
    range: Range<usize>,
    word_count: i64,
    match_count: usize,
}

struct Headline<'a> {
    elements: Vec<Element<'a>>,
    /// The index and the position of each element that an operand matches.
    matches: Vec<(usize, u32)>,
    occurrences: HashMap<&'a Operand, Vec<(usize, u32)>>,
    options: &'a HeadlineOptions,
    environment: &'a dyn Environment,
}

pub(super) fn create_headline(
    configuration: Configuration,
    text: &str,
    query: Option<&Node>,
    options: &HeadlineOptions,
    environment: &dyn Environment,
) -> Result<String, SqlError> {
    let mut headline = Headline {
        elements: Vec::new(),
        matches: Vec::new(),
        occurrences: HashMap::new(),
        options,
        environment,
    };
    headline.add_elements(
        configuration,
        text,
        &query.map_or(Vec::new(), Node::list_operands),
    )?;
    if options.max_fragment_count == 0 && options.shows_all {
        headline.show_range(0..headline.elements.len());
        return headline.format_text();
    }
    let covers = query.map_or(Ok(Vec::new()), |it| headline.list_covers(it))?;
    match options.max_fragment_count {
        0 => headline.show_best_excerpt(&covers)?,
        _ => headline.show_fragments(&covers)?,
    }
    if headline.elements.iter().all(|it| !it.is_shown) {
        headline.show_range(
            0..headline.extend_right(0, headline.elements.len(), &mut 0, options.min_word_count),
        );
    }
    headline.format_text()
}

impl<'a> Headline<'a> {
    fn add_elements(
        &mut self,
        configuration: Configuration,
        text: &'a str,
        operands: &[&'a Operand],
    ) -> Result<(), SqlError> {
        let environment = self.environment;
        configuration.visit_words(text, environment, |word| {
            let first_index = self.elements.len();
            let is_match = |operand: &&&Operand| {
                (word.lexeme.as_ref()).is_some_and(|it| {
                    *it == operand.lexeme || operand.is_prefix && it.starts_with(&operand.lexeme)
                })
            };
            let create_element = |is_match, is_copy| Element {
                token: word.token,
                is_match,
                is_copy,
                is_shown: false,
            };
            for operand in operands.iter().filter(is_match) {
                let occurrence = (
                    self.elements.len(),
                    word.position.min(MAX_POSITION.into()) as u32,
                );
                self.matches.push(occurrence);
                self.occurrences
                    .entry(operand)
                    .or_default()
                    .push(occurrence);
                self.elements
                    .push(create_element(true, occurrence.0 > first_index));
            }
            if self.elements.len() == first_index {
                self.elements.push(create_element(false, false));
            }
            environment.record_work(8 * operands.len())?;
            environment.check_value_size(size_of_val(&self.elements[..]))
        })
    }

    /// Returns 1 if the element counts against the limits on words.
    fn count_word(&self, index: usize) -> i64 {
        let kind = self.elements[index].token.kind;
        (!matches!(kind, TokenKind::Blank | TokenKind::Tag) && !kind.has_parts()).into()
    }

    fn is_highlight(&self, index: usize) -> bool {
        self.elements[index].is_match && !self.elements[index].is_copy
    }

    fn count_highlights(&self, range: Range<usize>) -> usize {
        range.filter(|it| self.is_highlight(*it)).count()
    }

    /// Returns whether an excerpt may well start or end with the element.
    fn is_good_end(&self, index: usize) -> bool {
        use TokenKind::*;
        let Token { kind, text } = self.elements[index].token;
        let is_number = matches!(
            kind,
            Scientific | Version | Decimal | SignedInteger | UnsignedInteger
        );
        self.is_highlight(index)
            || self.count_word(index) == 1
                && !is_number
                && !matches!(kind, Protocol | Entity)
                && text.len() as i64 > self.options.short_word_size
    }

    /// Adds the elements from `start` on to `word_count`, until that is `max_count` or they reach `limit`. Returns their end.
    fn extend_right(
        &self,
        start: usize,
        limit: usize,
        word_count: &mut i64,
        max_count: i64,
    ) -> usize {
        let mut end = start;
        while end < limit && *word_count < max_count {
            *word_count += self.count_word(end);
            end += 1;
        }
        end
    }

    fn show_range(&mut self, range: Range<usize>) {
        self.elements[range]
            .iter_mut()
            .for_each(|it| it.is_shown = true);
    }

    fn run_matcher<T>(
        &self,
        indexes: std::ops::RangeInclusive<usize>,
        action: impl FnOnce(&Matcher<'_>) -> T,
    ) -> T {
        let extent = Extent {
            occurrences: &self.occurrences,
            indexes,
        };
        action(&Matcher {
            document: &extent,
            environment: self.environment,
        })
    }

    /// Returns groups of matches, of which a cover needs one each, or `None` if the document does not satisfy `node`.
    fn list_required_matches(
        &self,
        node: &Node,
        matcher: &Matcher<'_>,
    ) -> Result<Option<Vec<Matches>>, SqlError> {
        let (first, rest) = match node {
            Node::Not(operand) => {
                return Ok(self
                    .list_required_matches(operand, matcher)?
                    .is_none()
                    .then(Vec::new));
            }
            Node::Chain(first, rest) if !matches!(rest[0].0, Operator::Phrase(_)) => (first, rest),
            _ => {
                let matches = matcher.find_matches(node)?.filter(|it| !it.is_empty());
                return Ok(matches.map(|it| Vec::from_iter(Some(it).filter(|it| !it.is_negated))));
            }
        };
        let mut result = self.list_required_matches(first, matcher)?;
        for (operator, operand) in rest {
            result = match (
                result,
                *operator,
                self.list_required_matches(operand, matcher)?,
            ) {
                (Some(mut left), Operator::And, Some(right)) => {
                    left.extend(right);
                    Some(left)
                }
                (_, Operator::And, _) => return Ok(None),
                (Some(left), _, Some(right)) if !left.is_empty() && !right.is_empty() => {
                    let (mut unions, mut size) = (Vec::new(), 0);
                    for pair in left
                        .iter()
                        .flat_map(|left| right.iter().map(move |right| [left, right]))
                    {
                        let union = Matches::merge(pair, [0; 2], |left, right| left || right);
                        size += size_of_val(&union) + size_of_val(&union.ends[..]);
                        self.environment.record_work(ITEM_COST * union.ends.len())?;
                        self.environment.check_value_size(size)?;
                        unions.push(union);
                    }
                    Some(unions)
                }
                (Some(left), _, Some(right)) => Some(if left.is_empty() { right } else { left }),
                (left, _, right) => left.or(right),
            };
        }
        Ok(result)
    }

    /// Returns the shortest ranges of elements that satisfy `query`, in the order of their starts.
    fn list_covers(&self, query: &Node) -> Result<Vec<Range<usize>>, SqlError> {
        let groups =
            self.run_matcher(0..=usize::MAX, |it| self.list_required_matches(query, it))?;
        let (groups, mut covers, mut min_position) = (groups.unwrap_or_default(), Vec::new(), 0);
        loop {
            self.environment.record_work(ITEM_COST * groups.len())?;
            let find_first_end = |it: &Matches| {
                it.ends
                    .get(it.ends.partition_point(|end| *end < min_position))
                    .copied()
            };
            let Some(to) = Option::<Vec<_>>::from_iter(groups.iter().map(find_first_end))
                .and_then(|it| it.into_iter().max())
            else {
                return Ok(covers);
            };
            let find_last_start = |it: &Matches| {
                let count = it
                    .ends
                    .partition_point(|end| end.saturating_sub(it.width) <= to);
                it.ends[count - 1].saturating_sub(it.width)
            };
            let from = groups
                .iter()
                .map(find_last_start)
                .min()
                .unwrap_or(0)
                .max(min_position);
            let matches = &self.matches[..self.matches.partition_point(|it| it.1 <= to)];
            let matches = &matches[matches.partition_point(|it| it.1 < from)..];
            if let Some((first, last)) = matches.first().zip(matches.last())
                && self.run_matcher(first.0..=last.0, |it| it.is_match(query))?
            {
                covers.push(first.0..last.0 + 1);
            }
            min_position = from + 1;
        }
    }

    /// Returns an excerpt for `cover` that has between the least and the most words, and good ends if possible.
    fn fit_excerpt(&self, cover: &Range<usize>) -> (Range<usize>, usize) {
        let (min_count, max_count) = (self.options.min_word_count, self.options.max_word_count);
        let (mut start, mut count) = (cover.start, 0);
        let mut end = self.extend_right(start, cover.end, &mut count, max_count);
        if count >= max_count {
            // As in PostgreSQL, the search for a good end starts at the element after the excerpt.
            let (mut highlight_count, mut index) =
                (self.count_highlights(start..end), end.min(cover.end - 1));
            while count > min_count && !self.is_good_end(index) {
                count -= self.count_word(index);
                highlight_count -= usize::from(self.is_highlight(index));
                (end, index) = (index, index.saturating_sub(1));
            }
            return (start..end, highlight_count);
        }
        let is_complete =
            |index, count| count >= max_count || count >= min_count && self.is_good_end(index);
        while end < self.elements.len() && !is_complete(end - 1, count) {
            count += self.count_word(end);
            end += 1;
        }
        let mut is_short = count < min_count;
        while is_short && start > 0 {
            start -= 1;
            count += self.count_word(start);
            is_short = !is_complete(start, count);
        }
        (start..end, self.count_highlights(start..end))
    }

    fn show_best_excerpt(&mut self, covers: &[Range<usize>]) -> Result<(), SqlError> {
        let mut best = None;
        for cover in covers {
            let (excerpt, highlight_count) = self.fit_excerpt(cover);
            self.environment.record_work(ITEM_COST * excerpt.len())?;
            let score = (
                excerpt.end >= cover.end,
                highlight_count,
                self.is_good_end(excerpt.end.max(1) - 1),
            );
            if best
                .as_ref()
                .is_none_or(|(best_score, _)| score > *best_score)
            {
                best = Some((score, excerpt));
            }
        }
        self.show_range(best.unwrap_or_default().1);
        Ok(())
    }

    /// Takes a fragment from the start of `rest`. Unless it is the last, it starts and ends with a highlight.
    fn take_fragment(&self, rest: &mut Range<usize>) -> Fragment {
        let start = rest
            .clone()
            .find(|it| self.is_highlight(*it))
            .unwrap_or(rest.end - 1);
        let mut word_count = 0;
        let counted_end = self.extend_right(
            start,
            rest.end,
            &mut word_count,
            self.options.max_word_count,
        );
        let mut end = rest.end;
        if counted_end + 1 < rest.end {
            end = counted_end + 1;
            while !self.is_highlight(end - 1) {
                word_count -= self.count_word(end - 1);
                if end - 1 == start {
                    break;
                }
                end -= 1;
            }
        }
        rest.start = end;
        Fragment {
            range: start..end,
            word_count,
            match_count: self.count_highlights(start..counted_end),
        }
    }

    /// Adds context on both sides, up to the most words and the elements that are shown already.
    fn stretch_fragment(
        &self,
        Fragment {
            range,
            mut word_count,
            ..
        }: Fragment,
    ) -> Range<usize> {
        let (max_count, mut start, mut end) = (self.options.max_word_count, range.start, range.end);
        let max_left_count = word_count + (max_count - word_count) / 2;
        while start > 0 && word_count < max_left_count && !self.elements[start - 1].is_shown {
            start -= 1;
            word_count += self.count_word(start);
        }
        while start < range.start && !self.is_good_end(start) {
            word_count -= self.count_word(start);
            start += 1;
        }
        while word_count < max_count && self.elements.get(end).is_some_and(|it| !it.is_shown) {
            word_count += self.count_word(end);
            end += 1;
        }
        while end > range.end && !self.is_good_end(end - 1) {
            end -= 1;
        }
        start..end
    }

    fn show_fragments(&mut self, covers: &[Range<usize>]) -> Result<(), SqlError> {
        let mut fragments = Vec::new();
        for mut rest in covers.iter().cloned() {
            self.environment.record_work(ITEM_COST * rest.len())?;
            while !rest.is_empty() {
                fragments.push(self.take_fragment(&mut rest));
            }
            self.environment
                .check_value_size(size_of_val(&fragments[..]))?;
        }
        for _ in 0..self.options.max_fragment_count {
            self.environment.record_work(16 * fragments.len())?;
            let rate = |index: &usize| {
                (
                    std::cmp::Reverse(fragments[*index].match_count),
                    fragments[*index].word_count,
                )
            };
            let Some(index) = (0..fragments.len()).min_by_key(rate) else {
                break;
            };
            let range = self.stretch_fragment(fragments.remove(index));
            fragments.retain(|it| it.range.end <= range.start || it.range.start >= range.end);
            self.environment.record_work(ITEM_COST * range.len())?;
            self.show_range(range);
        }
        Ok(())
    }

    fn format_text(&self) -> Result<String, SqlError> {
        let (options, mut text) = (self.options, String::new());
        let (mut delimiter, mut is_in_fragment) = ("", false);
        for element in self.elements.iter().filter(|it| !it.is_copy) {
            if !std::mem::replace(&mut is_in_fragment, element.is_shown) && element.is_shown {
                text += std::mem::replace(&mut delimiter, &options.fragment_delimiter);
            }
            let (marks, Token { kind, text: word }) =
                ([&*options.start_mark, &*options.stop_mark], element.token);
            match kind {
                _ if !element.is_shown || kind.has_parts() => {}
                TokenKind::Tag if !options.shows_all => text.push(' '),
                _ if element.is_match => text.extend([marks[0], word, marks[1]]),
                _ => text += word,
            }
            self.environment.record_work(16)?;
            self.environment.check_value_size(text.len())?;
        }
        Ok(text)
    }
}
