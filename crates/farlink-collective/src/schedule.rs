//! One rank's dataflow graph for one collective call, and the builder that the algorithms share.

use std::ops::Range;

use farlink_codec::Layout;
use rustc_hash::FxHashMap;

use crate::data::Data;
use crate::trailer::WholeData;

/// The low bits of a tag number the messages between two ranks within one call. The high bits number the call.
pub(crate) const MESSAGE_INDEX_BITS: u32 = 12;

/// Packed data in the byte order of this rank.
#[derive(Clone, Debug)]
pub struct Payload {
    /// The packed elements.
    pub data: Data,
    /// The layout of one element.
    pub layout: Layout,
}

impl Payload {
    /// Creates a payload of untyped bytes, which are never converted.
    pub fn from_bytes(data: Vec<u8>) -> Self {
        Self { data: data.into(), layout: Layout::BYTES }
    }

    /// Returns the length and the layout.
    pub fn get_block(&self) -> Block {
        Block { length: self.data.get_length(), layout: self.layout.clone() }
    }
}

/// The description of packed data that a rank expects to receive.
#[derive(Clone, Debug)]
pub struct Block {
    /// The length in bytes.
    pub length: usize,
    /// The layout of one element.
    pub layout: Layout,
}

/// One rank's steps for one collective call. [`Participant`](crate::Participant) builds it.
#[derive(Debug)]
pub struct Schedule {
    /// Every step follows its operands.
    pub(crate) steps: Vec<Step>,
    /// The length of each step's value.
    pub(crate) lengths: Vec<usize>,
    pub(crate) outputs: Vec<Output>,
    /// The number of further call indexes whose tags the call takes. It is the same at every member.
    extra_call_count: u32,
}

impl Schedule {
    /// Returns the number of consecutive call indexes that the call takes.
    pub fn count_call_indexes(&self) -> u32 {
        1 + self.extra_call_count
    }
}

/// The concatenation of the values of `steps`.
#[derive(Debug)]
pub(crate) struct Output {
    pub steps: Vec<usize>,
    pub layout: Layout,
    /// Whether each of those values consists of whole elements.
    pub has_whole_elements: bool,
}

#[derive(Debug)]
pub(crate) enum Step {
    Input(Payload),
    Receive {
        source: u32,
        message_index: u32,
        length: usize,
        whole: WholeData,
        /// The receive is posted once this step has ended.
        predecessor: Option<usize>,
    },
    Send {
        destination: u32,
        message_index: u32,
        operand: usize,
        whole: WholeData,
    },
    /// Fails, because this rank's own data has the wrong length.
    Reject {
        rank: u32,
        expected_length: usize,
        actual_length: usize,
    },
    Concatenate(Vec<Value>),
    /// Has the value of this step, outside the caller's memory.
    Copy(usize),
    /// Has the value of `operand` once the steps `predecessors` have ended, with or without success.
    Postpone {
        operand: usize,
        predecessors: Vec<usize>,
    },
    /// Has the value of the first of these steps to finish.
    SelectFirst(Vec<usize>),
    Reduce {
        left: usize,
        right: usize,
        layout: Layout,
    },
}

/// A range of the bytes that a step produces.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Value {
    pub step: usize,
    pub offset: usize,
    pub length: usize,
}

impl Value {
    pub fn get_slice(self, range: Range<usize>) -> Self {
        assert!(range.end <= self.length, "range {range:?} exceeds a value of length {}", self.length);
        Self { step: self.step, offset: self.offset + range.start, length: range.len() }
    }
}

/// Returns the parts of consecutive `pieces` within `range` of their concatenation. An empty range has one empty part,
/// so that it still depends on a piece.
pub(crate) fn slice_pieces(pieces: &[Value], range: Range<usize>) -> Vec<Value> {
    if range.is_empty() {
        return vec![pieces[0].get_slice(0..0)];
    }
    let mut start = 0;
    let slice_piece = |piece: &Value| {
        let overlap = range.start.saturating_sub(start)..range.end.saturating_sub(start).min(piece.length);
        start += piece.length;
        (!overlap.is_empty()).then(|| piece.get_slice(overlap))
    };
    pieces.iter().filter_map(slice_piece).collect()
}

/// Builds a schedule. Every member runs the same algorithm, and the builder keeps the steps of one rank.
///
/// An algorithm passes `Option<Value>`s, which are `Some` at the ranks that hold the data. Both ends of a message
/// reach it in the same order, so counting the messages to and from each peer gives matching tags.
#[derive(Default)]
pub(crate) struct Builder {
    pub rank: u32,
    /// The data whose pieces the next messages carry.
    pub whole: WholeData,
    /// The step for whose end the next receives wait.
    pub receive_predecessor: Option<usize>,
    extra_call_count: u32,
    steps: Vec<Step>,
    lengths: Vec<usize>,
    outputs: Vec<Output>,
    send_counts: FxHashMap<u32, u32>,
    receive_counts: FxHashMap<u32, u32>,
}

impl Builder {
    pub fn new(rank: u32) -> Self {
        Self { rank, ..Self::default() }
    }

    /// Allows `message_count` messages from one rank to another. Every member must pass the same count.
    pub fn reserve_messages(&mut self, message_count: usize) {
        self.extra_call_count = (message_count.saturating_sub(1) >> MESSAGE_INDEX_BITS) as u32;
    }

    pub fn add_input(&mut self, payload: Payload) -> Value {
        let length = payload.data.get_length();
        self.add_step(Step::Input(payload), length)
    }

    pub fn add_output(&mut self, value: Value, layout: Layout) {
        self.add_output_pieces(vec![value], layout, true);
    }

    /// Adds the concatenation of `pieces` without computing it.
    pub fn add_output_pieces(&mut self, pieces: Vec<Value>, layout: Layout, has_whole_elements: bool) {
        let steps = pieces.into_iter().map(|piece| self.materialize_value(piece)).collect();
        self.outputs.push(Output { steps, layout, has_whole_elements });
    }

    /// Moves `length` bytes from `source`, where `value` is `Some`, to `destination`, where the result is `Some`.
    pub fn transfer_value(
        &mut self,
        source: u32,
        destination: u32,
        value: Option<Value>,
        length: usize,
    ) -> Option<Value> {
        match (source == self.rank, destination == self.rank) {
            (true, true) => value,
            (true, false) => {
                let message_index = allocate_message_index(&mut self.send_counts, destination, self.extra_call_count);
                self.add_send(destination, message_index, value.expect("the source holds the value"));
                None
            }
            (false, true) => {
                let message_index = allocate_message_index(&mut self.receive_counts, source, self.extra_call_count);
                Some(self.add_receive(source, message_index, length))
            }
            (false, false) => None,
        }
    }

    pub fn add_send(&mut self, destination: u32, message_index: u32, value: Value) {
        let operand = self.materialize_value(value);
        self.add_step(Step::Send { destination, message_index, operand, whole: self.whole }, 0);
    }

    pub fn add_receive(&mut self, source: u32, message_index: u32, length: usize) -> Value {
        let (whole, predecessor) = (self.whole, self.receive_predecessor);
        self.add_step(Step::Receive { source, message_index, length, whole, predecessor }, length)
    }

    /// Returns `value` if it has `expected_length`, and otherwise a failed value of that length.
    pub fn check_length(&mut self, value: Value, expected_length: usize) -> Value {
        if value.length == expected_length {
            return value;
        }
        self.add_step(Step::Reject { rank: self.rank, expected_length, actual_length: value.length }, expected_length)
    }

    /// Concatenates `parts`. Adjacent slices of one step are merged, so that they need no copy.
    pub fn concatenate_values(&mut self, parts: impl IntoIterator<Item = Value>) -> Value {
        let mut merged: Vec<Value> = Vec::new();
        for part in parts {
            match merged.last_mut() {
                Some(last) if last.step == part.step && last.offset + last.length == part.offset => {
                    last.length += part.length;
                }
                _ => merged.push(part),
            }
        }
        if let [value] = merged[..] {
            return value;
        }
        let length = merged.iter().map(|part| part.length).sum();
        self.add_step(Step::Concatenate(merged), length)
    }

    /// Returns a copy of `value`, after which the caller's memory of `value` may change.
    pub fn copy_value(&mut self, value: Value) -> Value {
        let operand = self.materialize_value(value);
        self.add_step(Step::Copy(operand), value.length)
    }

    /// Returns the index of the step that was added last.
    pub fn get_last_step(&self) -> usize {
        self.steps.len() - 1
    }

    /// Returns `value`, whose uses wait for the steps `predecessors`.
    pub fn postpone_value(&mut self, value: Value, predecessors: impl IntoIterator<Item = usize>) -> Value {
        let predecessors = Vec::from_iter(predecessors);
        let operand = self.materialize_value(value);
        self.add_step(Step::Postpone { operand, predecessors }, value.length)
    }

    /// Returns `left` ⊕ `right`, element by element.
    pub fn reduce_values(&mut self, left: Value, right: Value, layout: &Layout) -> Value {
        if right.length == 0 {
            // The result still depends on both operands, which makes an empty allreduce a barrier.
            return self.concatenate_values([left, right]);
        }
        let length = right.length;
        let (left, right) = (self.materialize_value(left), self.materialize_value(right));
        self.add_step(Step::Reduce { left, right, layout: layout.clone() }, length)
    }

    /// Returns the first of `candidates` to become available. They have the same length.
    pub fn select_first(&mut self, candidates: Vec<Value>) -> Value {
        let length = candidates[0].length;
        let steps = candidates.into_iter().map(|candidate| self.materialize_value(candidate)).collect();
        self.add_step(Step::SelectFirst(steps), length)
    }

    pub fn finish_schedule(self) -> Schedule {
        Schedule {
            steps: self.steps,
            lengths: self.lengths,
            outputs: self.outputs,
            extra_call_count: self.extra_call_count,
        }
    }

    /// Returns a step that produces exactly `value`.
    fn materialize_value(&mut self, value: Value) -> usize {
        if value.length == self.lengths[value.step] {
            value.step
        } else {
            self.add_step(Step::Concatenate(vec![value]), value.length).step
        }
    }

    fn add_step(&mut self, step: Step, length: usize) -> Value {
        self.steps.push(step);
        self.lengths.push(length);
        Value { step: self.steps.len() - 1, offset: 0, length }
    }
}

fn allocate_message_index(counts: &mut FxHashMap<u32, u32>, peer: u32, extra_call_count: u32) -> u32 {
    let count = counts.entry(peer).or_default();
    assert!(
        *count >> MESSAGE_INDEX_BITS <= extra_call_count,
        "one collective call has {count} messages for rank {peer}"
    );
    *count += 1;
    *count - 1
}
